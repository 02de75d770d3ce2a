# A slow syslog receiver never got through a backlog

**Found by** the check of clients and connectors.

**How it showed.** It read 14,925 messages, and still lacked 3,154 of 9,002 alerts.

**Cause.** The forwarder filled megabytes of buffers, and then allowed 10 s for them, whatever the progress.

**Fix.** It keeps its own kernel's queue short, and waits as long as that shrinks. For what lies unseen in the receiver's buffers it allows a second for each kilobyte, and twice as much after each timeout.

**Test.** `syslog::tests::one_that_reads_for_longer_than_a_step_confirms`.
