# A provisional alert's link was dead

**Found by** the check of the console in a browser.

**How it showed.** It led nowhere once the page was loaded again.

**Cause.** The link named no offset, and nothing looked it up.

**Fix.** It has the alert's key, and leads to the open alert or the saved one.

**Test.** `web/test/provisional.test.mjs`, on a real cluster with a frozen tap. Its first form failed in 6 of 30 runs. Its links got their IPv6 addresses just as the page loaded, and Chromium then aborted the page's scripts with `ERR_NETWORK_CHANGED`, as a log of the requests showed. The links now get no address.
