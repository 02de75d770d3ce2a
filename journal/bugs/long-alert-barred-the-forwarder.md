# One long alert barred the forwarder from its own file
- **Found by** the check of clients, with a rule whose evidence printed as 1.2 MB. At its next start the forwarder said that no forwarder had written the file. 0.4.0 has it.
- **Cause.** It looked for a whole line in the first and last MiB.
- **Fix.** It looks in 16 MiB. The rules bound evidence at 16 parts of 10 samples of 24 texts, which print as 5 MB at most.
- **Cost.** A start or a rotation reads up to 30 MiB more.
- **Test.** `delivery/long-alert-bars-the-forwarders-own-file.py`, which fails without the fix.
