# A rules folder's hidden files were read
**Found by** the check of the clients. Emacs' lock or a Mac's `._site.seine` made `--rules DIR` fail, and a hidden `.old.seine` was applied in silence.

**Cause.** Only the extension was looked at. **Fix.** Names that begin with a dot are left out, as a shell's `*.seine` and a folder of captures leave them out.

**Tests.** `a_directory_is_its_rule_files_in_order`, and `commands/hidden-files-*`.
