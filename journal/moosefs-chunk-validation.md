# A MooseFS copy with a damaged header passed

**Problem.** With the signature or the checksum table of one copy zeroed, a run passed, and MooseFS could not read
that copy. The audit compared only the bytes after the header.

**Rules.** They come from `mfschunkserver/hddspacemgr.c` of 3.0.117 and 4.59.3.

| Function | Requires |
|---|---|
| `hdd_chunk_getattr` | The header, and 0 to 1,024 whole blocks of 64 KiB |
| `chunk_readcrc` | The signature `MFSC 1.0` or `MFSC 1.1`, and the ID and version of the file's name. In version 4, with `1.1`, no checksum beyond the last block |
| `hdd_read` | The CRC-32 of each block, also of a hole |

Version 3 leaves old checksums beyond the end after a truncation, so those count only with `1.1`. A header of 5 KiB,
which only old releases create, is rejected. File permissions are not checked: they depend on the chunkserver's user.

| Option for the checksums | Result |
|---|---|
| Compare the tables of the copies | Reads 8 KiB, but misses equal damage on all copies, and cannot name the wrong one of two |
| Fail the scan's read with EIO | A chunkserver writes the table only when a write session ends, so reads under load would give false findings. A changed byte would lose its offset |
| Read each chunk again in the check of its file | Doubles the audit's reads, and one request could read 8 GiB |
| **Keep the CRCs of what the scan has just read, and read only the rest** | Chosen. A dense chunk costs 8 KiB more. A remembered CRC only confirms a match: a mismatch is read again |

A changed byte also breaks its checksum. That range is left to the finding on its bytes, so that one defect is one
finding. Zeros or an old stamp under a new checksum still give two.

**Test.** `test_findings_are_the_copies_that_moosefs_does_not_serve` damages six copies, one of them harmlessly, and
requires the findings to equal the copies that a restarted chunkserver refuses. Its first form also damaged the probe
file, which a run that has already failed does not audit.
It also set a checksum beyond the end as the harmless change. MooseFS 3.0.117 served that copy, and 4.57.5 did not, and
the findings agreed with each. That case is now only in the unit test.

**No false finding** came from these checks in two runs under generated outages of chunkservers, of 150 s and of 100 s with
scripted files, nor in one with scripted files on 4.57.5.
