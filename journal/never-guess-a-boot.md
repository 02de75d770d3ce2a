# Never guess a boot

## The problem
A tap's machine can boot, spool and fail again before it has heard the cluster. Its frames then had only that machine's clock for a date, which was believed if nothing spoke against it. Three known bugs came from there:

- A clock that was 5 s slow misdated alerts.
- Beside a standby its frames counted twice. `redating.rs` looked for the mark's last frames in the standby's capture, and failed if the standby had ended first.
- Of two such boots, one whose clock was a year behind went in before the earlier.

The manual called the first a limit, since a slow boot leaves the same spool as a right one 5 s earlier. But the kernel knows whether a time service has set its clock.

## Options
| Option | Result |
|---|---|
| Refuse to capture until the clock is set | A tap loses the wire, and many virtual machines never call their clock synchronised. The one that this was built on does not. |
| A flag in each chunk | It leaves out the chunks from before the time service's first answer, which is the usual start of a boot, and it forgets a boot whose dated chunks have all been sent. |
| A note for each boot, with its best witness: nobody, the kernel or the cluster | **Chosen.** The uptime then dates all of that boot's chunks, also earlier ones. |

A note is an empty file's name, so it needs no key and changes no format. A boot with no note at all is an earlier release's, and its clock is believed as that release did.

The frames of a boot with no witness count as `missed`, in the gap before the next. A refusal would have been wrong, since it numbers frames, and a replay would skip them a second time beside that gap.
If another machine has sent the tap's last batch, it may have had them, so they are then left to the gap, which has no count.

## What went wrong on the way
- **The shipped unit would have killed ingress.** `adjtimex` is not in `@system-service`, and a successor in a live upgrade inherits its predecessor's filter. Nothing tells beforehand what a filter allows. So under a filter ingress asks only if the
  unit says that it may. Asking in a child process would need no such word, but leaves a core dump at each try.
- **The count first went with the first chunk that was sent.** That made a blind spot amid a whole boot, which the simulator's `Vigilant` found.
- **A writer began its source over a standby that had the lost frames**: 6,075 of 10,206 were accepted. A standby never holds a source's start up, unless the writer now knows that the source began earlier.

## Cost
A right clock with no time service loses the frames of a boot that both began and ended unheard, which were accepted before. They are counted, and the ingress says what to do. Any other start, restart or reboot loses nothing more than before.
`redating.rs`, `TapMark::latest` and `Chunk::disown` are gone.
