# What `rules apply` builds on
## The problem
Control takes a whole rule set: files plus settings. The first caller, `up --set`, sent the built-in rules plus that one
flag. An operator who raised one threshold would have lost their own rules and every ignore list, with no word said.

## Options
| Option | Why not, or why |
|---|---|
| Each command states everything | It is what was there. One forgotten flag undoes months of tuning. |
| A config file states everything, and flags build on the cluster's rules | The first plan. But `--config` is also passed only for its `dir`, and would then drop what had been set live. |
| **Everything builds on the cluster's rules; `--reset` and `--unset` drop** | Chosen. One rule, and losing a setting takes a word that says so. What is carried over is printed as `kept`. |

Building on the old rules is a read and then a write, so two operators could undo each other, and a command that is
delivered twice could undo a later one. The write therefore names the version that it read. The read is of the newest
version, also one that has not started, which the schedule for receipts does not list.

## What testing found
- An empty rule file compiled to zero rules, and so did a file with bare CR line ends that began with a comment. Applied,
  either would have turned all detection off with exit 0. Zero rules is now an error, and CR ends a comment.
- Receipts carried the rules only from version 2 on, so `detect --receipt` used the built-in defaults for a cluster made with
  `--set`. They now carry any rules that are not the defaults.
- `--set all.ignore_clients` printed the same line for 19 rules. It is one line now.
- The scheduling itself needed no fix. At 1 Mpps from two sources, with 1.4M flows, a change took 0.28 s from command to
  fixed start, and the 608 alerts equalled the reference's (one run, development build, shared 32-core machine).
