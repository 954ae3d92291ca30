# The verification of files read the page cache (files-16)

Found by a model tester of files and the archive.

**Symptom.** A flipped bit on the disk stayed while its page was cached. By the code, one file with a read error other than `EIO` also stopped the verification and the confirmation of the store.

**Cause.** The verification used the buffered read of downloads, and returned its first error.

**Fix.** It reads with direct I/O. A file that cannot be read counts as missing, and its copy replaces it.

**Cost.** The disk now reads the 1 MiB a second that the cache sometimes served.

**Tests.** `verification_finds_damage_that_the_page_cache_hides` and `unreadable_file_is_copied_again_and_does_not_stop_the_check_of_others` fail without the fix.
