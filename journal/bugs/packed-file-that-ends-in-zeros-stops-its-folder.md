# A packed file that ends in zeros stopped its folder
**Found by** a check of the file readers. With zstd no file of the folder was read, at any run.

**Cause.** Only plain zeros counted as a cut. A decoder takes them for damage, or for data.

**Fix.** What a decoder makes of a file's last zeros counts only if its stream then ends well. Otherwise the file is cut there. So is one that ends within its magic number.

**Test.** `a_packed_file_that_ends_in_zeros_…`
