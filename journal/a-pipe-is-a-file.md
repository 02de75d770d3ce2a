# A pipe is a file, and files wait for the present

## The problem
[A quiet pipe followed the taps' clock](idle-sources.md), so that it would not hold their alerts. To do that its ingress guessed that no frame was on its way, and each fix moved the edge of that guess:

| The pipe | Its time stayed behind by | What was left |
|---|---|---|
| Was empty for 1.5 s | 1.25 s, for tcpdump's buffer | Every tap's alerts took over 2 s (`lost-pipe-* quiet`). |
| Stopped amid a frame, or at a multiple of 1,024 bytes | 13 s | Frames that were held for longer were refused as `late` (`pipe-loses-frames-* held`). |
| Gave only mistimed frames for 13 s | 1.25 s | A clock that was 8 s slow made all alerts 9 s late for good. |

## Options
| Option | Result |
|---|---|
| Stamp a pipe's frames on arrival, as a tap's | Not built. A buffer of a second would part tries from their answers on other taps. |
| Longer bounds | Each second that saves a frame delays every alert by a second. |
| Never let time pass a pipe without its frames, and refuse a pipe beside a tap | **Chosen.** |

The refusal has two ways round it, both of which an operator asks for. A pipe whose source holds time already may go on, or a killed one could never send its spool. And `seine expect NAME` makes
a source hold time, so it is the way to say that all alerts shall wait for this pipe. It needed no new flag.

A tap that starts beside an open pipe cannot be refused, since it would lose the wire. The pipe is then named as `source_behind`, and provisional alerts go on without it after 10 s, as they did for any file that stands.

## What it took
- **A quiet pipe must be given up like any other source.** Control ended a file for a tap's lack of room only if its ingest was gone or refused all frames, because an idle pipe used to move by itself. With that gone, a quiet pipe would have
  filled the taps' spools. Now any file whose promise stands counts, which also removed a special case.
- **A wrong guess:** all of `Advance` was to go. It also names a lone pipe whose frames are all refused for their stamps, so that half stays.

**Cost:** a script that pipes tcpdump beside a tap exits with 1 until it calls `seine expect`, and then the taps' saved alerts wait whenever that pipe is quiet.

## Files from the future
A file beside taps may hold frames up to 60 s after the present. While a tap is open that is harmless, since the horizon waits for the tap. Once all taps had ended, the file drew the horizon ahead, and the
next capture was dated up to a minute late.

| Option | Result |
|---|---|
| Ingress reads no frame before its time | A sensor whose clock is 50 ms fast would fill its pipe, and tcpdump would drop frames. |
| Control holds the horizon at the present, once the cluster has had a tap | **Chosen.** Ten lines, and it also covers frames that were accepted before the first tap came. |

`a_file_from_the_future_does_not_draw_time_ahead_…` pins it.

**A wrong guess:** this was to end seed 9153005316 of 3c2a97ba, in which a file drew time 19 s ahead. Its replay shows that the file was done 0.3 s before any tap began, so no rule could have held it. [Its cause](bugs/failing-seeds-of-0.6.0.md#replayed-later) lay in the gap's bound.

## A pause is no delay
`delay_ms` measured from the saved time as soon as that had moved beyond a tap's start. After a pause of all taps, the shards work off its timers in steps, so the first step showed the whole pause, 85 s in one run.
It now measures from no earlier than the oldest frame that an open tap can hold: its opening, or its spool's age.
