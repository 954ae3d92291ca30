//! Small histories in which each check fires, and similar legal ones in which none does.

mod annotations;
mod blocks;
mod builder;
mod conversations;
mod delivery;
mod feeds;
mod files;
mod final_reads;
mod gaps;
mod leases;
mod translation;
