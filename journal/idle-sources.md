Replaced in part: a quiet pipe no longer follows the clock. See [A pipe is a file](a-pipe-is-a-file.md).

# Files and pipes beside live taps

## The problem
Time is the least that all open sources have promised. One file of two frames with `--more` held every alert of a healthy tap
until somebody sealed it, and so did a pipe with nothing to say. Only a file whose frames were all refused was ever ended.

## Options
| Option | Result |
|---|---|
| Wait 13 s, as for a tap that is unheard | Each file of a rotation would make alerts 13 s late. A tap holds frames worth the wait, and an idle source holds none. |
| End a waiting source at once | The next file's ingest starts some milliseconds after the last, and its first frames would be `late`. |
| End it after 0.3 s | **Chosen.** That fits in the healthy delay, and the next file opens the source again. |
| End a quiet pipe too | Its ingest would exit, and a pipe cannot be opened again. |
| Let a quiet pipe promise the clock's time | **Chosen,** after 1.5 s without a frame, since tcpdump delivers once a second. Only its ingress knows that it is empty and not just slow. |

The price is that a pipe which buffers loses the first frames after a silence as `late`, where a tap is open. Without a tap, every
file and pipe is waited for as before.

## 500 sources in one ingest
On six cores such a paced ingest took 10 s or never started, with 52 CPU-seconds and 7.6 GB. Each source that waited for the start
woke every 2 ms and copied control's clock, which listed every source, so the cost grew with the square. Sources now sleep until
the start, and only worker nodes are sent that list. The rest was huge pages under 1,000 sparse heaps. Without them the run took
5.4 s, 15 CPU-seconds and 2.1 GB. The status had been green because no source was behind another, so it now names those that have
not begun.
