# K28 and J54: settings that were misread or dropped in silence
**Found by** the checks of clients, of the field and of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| `"müller"` in a Latin-1 file matched nobody. UTF-16 gave a puzzling error. | Bad bytes were replaced. | One strict call. The error names the line. |
| `SITE.SEINE` in a folder of rules was left out. | The extension's case. | Any case counts. |
| An ignore list with a name on each line, or spelt as in the alert, ignored nobody. | `--set` knew only commas, and no `\xnn`. | It reads both. |
| A mistake under `[set]` pointed at `--set:1:14`. | The file's flags had lost their lines. | They keep them, also under `tune`. |
| `--sort` and the config's `read` dropped each other. | `--sort` was in the group of sources. | It is not. |
| `--unset` lost to the config's `set`. | The file's flag set it again. | It takes the file's out. |
| `seine up --shards 64` on a cluster of 32 exited with 0. | It only printed a note. | A shape that differs from the charter's exits with 2. |
| One empty file, or a dangling link in a folder, made `detect` print nothing. | All sources were opened first. | That source alone fails, and the link is passed over. |

**Cost.** A file with a Latin-1 comment, which 0.4.0 read, must be saved as UTF-8. `--worker-nodes` on a cluster that exists is still only a note, since scaling changes that number.

**Tests.** `crates/seine/tests/operations/config.rs`, and `what_is_no_capture_costs_no_other_file_its_alerts` in `crates/seine/tests/detect.rs`.

**The check of this fix** found that `CORP\xfeng` now held a byte (`commands/user-with-backslash-*`). Text with one `\` cannot tell the two apart, so a list takes both readings, and a single value the literal one.
A lone `\x5c` is always a backslash.
