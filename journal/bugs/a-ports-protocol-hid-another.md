# A port's own protocol hid another that shares its words
**Found by** a tester of 0.7.0 (`verdicts/guessing-of-ftp-on-a-mail-port-*`).

**How it showed.** 30 guesses and a break-in at an FTP server on port 25 raised nothing.

**Cause.** The port's protocol has the first claim to shared words, so that usual flows have one reader. SMTP so took every reply, and the reader of FTP that USER had started never heard the server.

**Fix.** That claim ends once another protocol has been recognised in the flow.

**Cost.** Such a flow has the readers that it would have on any other port.

**Tests.** The script, and `a_protocol_is_read_on_the_port_of_one_that_shares_its_words`.
