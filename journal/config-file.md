# The config file is the flags
## The problem
One file has to configure about twenty commands, whose flags were still changing, with flags over the file.

## Options
| Option | Cost |
|---|---|
| A serde struct for the file, merged field by field | Every setting is declared, parsed and documented twice, and a new flag is missing from the file until someone notices. |
| File values as clap defaults | Required flags and required groups do not count defaults, and lists such as `--set` would be replaced, not merged. |
| **Turn keys into flags, from clap's own description of the commands** | Chosen; the others were not built. `--memory` was added elsewhere at the same time, and worked in the file with no change. |

The price is that the file's shape follows the flags (`[set.address_scan]`), and that a switch cannot be turned off by a flag.
Each value goes through its flag's parser once more while the file is read, only so that the error has a line.

## A wrong guess
A top-level key was meant for every command that has the flag. With `dir` that turned `rules show --config F` from "show this
file's rules" into "ask the cluster". A top-level `dir` now reaches only commands that require one.

Of 24 rewritten forms of a sample file, 19 read the same. Four were refused with their line (bare CR, a Markdown fence, a
no-break space, an empty value), and an empty file means no settings.
