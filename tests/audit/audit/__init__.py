"""Audits Zimra through its public interfaces: records clients under faults, and checks them."""
