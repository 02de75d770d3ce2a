# Small faults of search, packed files and the console

| Fault | Cause | Fix |
|---|---|---|
| `rules apply` removed all built-in rules unasked | A file with no `use builtin` replaces them | It is refused without `--drop-builtin`. |
| `--since 8h` found nothing where the console showed 97 | The command counted from the wall clock, the page from packet time | A span is resolved in one place, from the packet time that the cluster has reached. |
| A Community ID, an incident's id or a technique found no alert | They are computed for the record, and were no terms | They are indexed. That adds two postings to an alert. |
| An lz4 file with a skippable frame was damaged, or taken for zstd | Both formats share that magic number | Leading ones are passed over before the format is chosen. |
| A gzip file that was padded with zeros was cut | The decoder took them for a header | Zeros after a whole gzip or bzip2 stream are padding, unless data follows. |
| A double click marked an incident as handled | Its second click hit the dialog that the first had opened | One guard for all dialogs drops a second click that lands in another layer. |
| A silence with only a reason hid everything | It was a warning | It is refused where it is made, so stored ones replay as before. |
| The list of alerts froze under a resting pointer | It tested `:hover`, unlike the other lists | It uses their lapsing test. |
| `address:port` found no incident, and made an idle silence | Only a port block's ports name an actor | A search drops other ports, and a silence refuses them. |
