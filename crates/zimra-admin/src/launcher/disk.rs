//! Damage to the directory that is a stopped satellite's disk. It assumes no file format.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rand::seq::{IndexedRandom, IteratorRandom};
use serde::{Deserialize, Serialize};
use walkdir::WalkDir;

/// Bits are flipped in this prefix of a file, which bounds the memory that the choice takes.
const MAX_SCANNED_BYTES: u64 = 64 << 20;
/// Linux fails a read at offset 0 of this file with `EIO`, because that address is never mapped.
const UNREADABLE_PATH: &str = "/proc/self/mem";

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum DiskDamage {
    Erase,
    /// Restores the copy that [`save_disk`] made.
    RollBack,
    FlipBits(u16),
    /// Makes every read of one file of the write-ahead log fail with `EIO`.
    FailLogRead,
}

pub(super) fn save_disk(disk: &Path) -> Result<()> {
    let copy = get_copy_path(disk);
    remove_directory(&copy)?;
    for entry in WalkDir::new(disk) {
        let entry = entry?;
        let target = copy.join(entry.path().strip_prefix(disk)?);
        if entry.file_type().is_dir() {
            fs::create_dir(target)?;
        } else if let Err(error) = fs::copy(entry.path(), target)
            // The running satellite may have deleted the file.
            && error.kind() != io::ErrorKind::NotFound
        {
            return Err(error.into());
        }
    }
    Ok(())
}

pub(super) fn damage_disk(disk: &Path, damage: DiskDamage) -> Result<()> {
    match damage {
        DiskDamage::Erase => Ok(remove_directory(disk)?),
        DiskDamage::RollBack => {
            let copy = get_copy_path(disk);
            ensure!(copy.exists(), "{} has no saved copy", disk.display());
            remove_directory(disk)?;
            Ok(fs::rename(copy, disk)?)
        }
        DiskDamage::FlipBits(bit_count) => flip_bits(disk, bit_count),
        DiskDamage::FailLogRead => fail_reads_of_one_file(&disk.join("wal")),
    }
}

fn fail_reads_of_one_file(directory: &Path) -> Result<()> {
    let entry = fs::read_dir(directory)?.choose(&mut rand::rng());
    let path = entry.with_context(|| format!("{} holds no data", directory.display()))??.path();
    fs::remove_file(&path)?;
    tracing::info!(path = %path.display(), "made a file unreadable");
    Ok(symlink(UNREADABLE_PATH, path)?)
}

/// Flips bits of uniformly chosen non-zero bytes, because preallocated space is mostly zeros.
fn flip_bits(disk: &Path, bit_count: u16) -> Result<()> {
    let mut files = Vec::new();
    for entry in WalkDir::new(disk) {
        let path = entry?.into_path();
        if path.is_file() {
            files.push((list_nonzero_bytes(&path)?.count(), path));
        }
    }
    for _ in 0..bit_count {
        let (_, path) = files
            .choose_weighted(&mut rand::rng(), |(byte_count, _)| *byte_count)
            .with_context(|| format!("{} holds no data", disk.display()))?;
        if let Some((offset, byte)) = list_nonzero_bytes(path)?.choose(&mut rand::rng()) {
            let flipped = byte ^ (1 << rand::random_range(0..8));
            File::options().write(true).open(path)?.write_all_at(&[flipped], offset)?;
            tracing::info!(path = %path.display(), offset, "flipped a bit");
        }
    }
    Ok(())
}

fn list_nonzero_bytes(path: &Path) -> io::Result<impl Iterator<Item = (u64, u8)> + use<>> {
    let mut content = Vec::new();
    File::open(path)?.take(MAX_SCANNED_BYTES).read_to_end(&mut content)?;
    Ok((0..).zip(content).filter(|(_, byte)| *byte != 0))
}

fn get_copy_path(disk: &Path) -> PathBuf {
    disk.with_extension("old")
}

fn remove_directory(path: &Path) -> io::Result<()> {
    if path.exists() { fs::remove_dir_all(path) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_disk(content: &[u8]) -> (tempfile::TempDir, PathBuf, PathBuf) {
        let root = tempfile::tempdir().unwrap();
        let disk = root.path().join("7");
        fs::create_dir_all(disk.join("log")).unwrap();
        let file = disk.join("log/segment");
        fs::write(&file, content).unwrap();
        (root, disk, file)
    }

    #[test]
    fn roll_back_restores_old_files_and_removes_new_ones() {
        let (_root, disk, file) = create_disk(b"old");
        save_disk(&disk).unwrap();
        fs::write(&file, b"new").unwrap();
        fs::write(disk.join("later"), b"new").unwrap();
        damage_disk(&disk, DiskDamage::RollBack).unwrap();
        assert_eq!(fs::read(file).unwrap(), b"old");
        assert!(!disk.join("later").exists());
    }

    #[test]
    fn bit_flip_hits_data_and_not_preallocated_space() {
        let mut content = vec![0; 4096];
        content[1000] = 0xff;
        let (_root, disk, file) = create_disk(&content);
        damage_disk(&disk, DiskDamage::FlipBits(1)).unwrap();
        assert_eq!(fs::read(file).unwrap().iter().map(|byte| byte.count_ones()).sum::<u32>(), 7);
    }
}
