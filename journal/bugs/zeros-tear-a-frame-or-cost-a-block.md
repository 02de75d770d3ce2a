# Zeros tore a frame, or cost a whole block
**Found by** a check of the file readers.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A pcap's half-zeroed frame counted with false bytes, and the whole file then did not resume. | Only a record of nothing but zeros was blank. | The record before those is left out if its last zeros fill the start of a sector, or its length on the wire is 0. | `a_frame_that_zeros_have_torn_…` |
| An lz4 or bzip2 file lost its last block if that ended in a zero byte. [An earlier fix](packed-file-that-ends-in-zeros-stops-its-folder.md) caused it. | All that the last zeros gave was dropped, which there is a whole block. | The zeros go in one by one, and a block that they complete counts. lz4 need have no sum, so its last zeros stay out. | `a_packed_block_that_ends_in_zeros_…` |
| A file with a part of a magic number and then zeros was no capture, and stopped its folder. | Only a file of nothing but zeros counted as cut. | Its first three bytes may be any. | `a_packed_file_that_ends_in_zeros_…` |

**What is left.** A whole frame that ends in zeros of its own, just where false ones can begin, has the same bytes as a torn one. It is left out, and the file is named as cut.
