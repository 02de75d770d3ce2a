# The last frame of an ingress that had ended counted twice
- **Found by** the short tap drill, whose `upgrade-cluster-only` failed now and then with "1 are counted twice". The receipt's checksum, less that of tcpdump's frames, named the frame:
  the old ingress's last, dated a nanosecond later. With equal frames and a handover in an outage, 4 of 16 taps doubled one. 0.4.0 has the same code.
- **Cause.** A capture that ends puts its mark a nanosecond after its last frame. The next capture moved that time by the difference between their datings of the boot. That is never quite 0,
  though their stamps are equal, so the seam could fall one frame early. The tail's hashes put that right, unless the frame just before the tail equalled the last.
- **Fix.** Datings within 5 µs are one clock, as the choice between time and count already took them to be. Then 0 of 16 taps doubled a frame.
- **Test.** `one_interface_is_whole_though_its_captures_date_the_boot_a_little_apart`.
- **Cost.** None.
