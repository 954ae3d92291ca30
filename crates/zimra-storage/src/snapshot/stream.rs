//! A snapshot as one stream of bytes: a header that lists its files, and then their contents.
//!
//! The header is the length of the list as 8 bytes, the list, and the list's CRC-32. A complete
//! snapshot stores it in a file, so that offsets keep their meaning after a restart.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::FileExt;
use std::path::{Component, Path};

use bytes::Bytes;
use zimra_protocol::backup::MAX_CHUNK_BYTES;
use zimra_protocol::codec;

use crate::StorageError;
use crate::directory::{create_directory, sync_directory};
use crate::error::IoContext;

const HEADER_FILE_NAME: &str = "header";

/// Each file's relative path and size.
type FileList = Vec<(String, u64)>;

/// The files of a stream, of which the header is the first.
#[derive(Debug)]
pub(super) struct Index {
    /// Each relative path with the offset at which its content ends.
    files: Vec<(String, u64)>,
}

impl Index {
    /// Lists the files in `directory`, and writes their header there.
    pub(super) fn create(directory: &Path) -> Result<Self, StorageError> {
        let mut files = FileList::new();
        for entry in walkdir::WalkDir::new(directory).sort_by_file_name() {
            let entry = entry.describe_error("list", directory)?;
            let metadata = entry.metadata().describe_error("read", entry.path())?;
            if let Ok(path) = entry.path().strip_prefix(directory)
                && !metadata.is_dir()
            {
                files.push((path.to_string_lossy().into_owned(), metadata.len()));
            }
        }
        let list = codec::encode(&files);
        let (length, checksum) = (list.len() as u64, crc32fast::hash(&list));
        let header = [&length.to_le_bytes()[..], &list, &checksum.to_le_bytes()].concat();
        // No sync is needed: a header or link that a power loss damages fails the snapshot.
        let path = directory.join(HEADER_FILE_NAME);
        fs::write(&path, &header).describe_error("write", &path)?;
        Ok(Self::new(header.len() as u64, files))
    }

    /// Returns `None` unless `directory` has an intact header.
    pub(super) fn load(directory: &Path) -> Option<Self> {
        let header = fs::read(directory.join(HEADER_FILE_NAME)).ok()?;
        Some(Self::new(header.len() as u64, read_header(&mut &header[..]).ok()?))
    }

    fn new(header_bytes: u64, mut files: FileList) -> Self {
        files.insert(0, (HEADER_FILE_NAME.to_owned(), header_bytes));
        let mut end_offset = 0;
        for (_, size_bytes) in &mut files {
            end_offset += *size_bytes;
            *size_bytes = end_offset;
        }
        Self { files }
    }

    pub(super) fn get_stream_bytes(&self) -> u64 {
        self.files.last().map_or(0, |(_, end_offset)| *end_offset)
    }

    pub(super) fn read_chunk(&self, directory: &Path, offset: u64) -> Result<Bytes, StorageError> {
        let length = self.get_stream_bytes().saturating_sub(offset).min(MAX_CHUNK_BYTES as u64);
        let (mut chunk, mut filled_bytes) = (vec![0; length as usize], 0);
        while filled_bytes < length {
            let position = offset + filled_bytes;
            let index = self.files.partition_point(|(_, end_offset)| *end_offset <= position);
            let start_offset = index.checked_sub(1).map_or(0, |previous| self.files[previous].1);
            let (name, end_offset) = &self.files[index];
            let (path, end) = (directory.join(name), length.min(end_offset - offset));
            let part = &mut chunk[filled_bytes as usize..end as usize];
            File::open(&path)
                .and_then(|file| file.read_exact_at(part, position - start_offset))
                .describe_error("read", &path)?;
            filled_bytes = end;
        }
        Ok(chunk.into())
    }
}

fn read_header(stream: &mut impl Read) -> io::Result<FileList> {
    let (mut length, mut list, mut checksum) = ([0; 8], Vec::new(), [0; 4]);
    stream.read_exact(&mut length)?;
    stream.take(u64::from_le_bytes(length)).read_to_end(&mut list)?;
    stream.read_exact(&mut checksum)?;
    let is_relative = |(path, _): &(String, u64)| {
        Path::new(path).components().all(|it| matches!(it, Component::Normal(_)))
    };
    codec::decode::<FileList>(&list)
        .ok()
        .filter(|files| {
            crc32fast::hash(&list).to_le_bytes() == checksum && files.iter().all(is_relative)
        })
        .ok_or_else(|| io::Error::new(ErrorKind::InvalidData, "the list of files is damaged"))
}

/// Durably writes the files of the snapshot at `source` to the new satellite's `directory`.
pub fn unpack_snapshot(source: &Path, directory: &Path) -> Result<(), StorageError> {
    let mut stream = File::open(source).describe_error("open", source)?;
    let mut parents = BTreeSet::new();
    for (name, size_bytes) in read_header(&mut stream).describe_error("read", source)? {
        let path = directory.join(name);
        let parent = path.parent().unwrap_or(directory);
        if parents.insert(parent.to_owned()) {
            create_directory(parent)?;
        }
        let mut write_file = || {
            let mut file = File::create_new(&path)?;
            if io::copy(&mut (&mut stream).take(size_bytes), &mut file)? < size_bytes {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            file.sync_data()
        };
        write_file().describe_error("write", &path)?;
    }
    parents.iter().try_for_each(|parent| sync_directory(parent))
}
