# A socket as standard output confirmed unread alerts

**Found by** the check of readers and connectors.

**How it showed.** A reader that stood still and then died never got 40 of 45 alerts.

**Cause.** Only a pipe was waited for.

**Fix.** A socket confirms once its queue is empty and it has no error. A reader that dies empties the queue too, but leaves a reset. Over TCP that shows only that the other machine has the bytes, which is all that a sender can see with the connection open.

**Test.** `stdout::a_socket_confirms_only_if_its_reader_took_every_byte`.
