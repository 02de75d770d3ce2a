# The shipped units did not do what the guide says
**Found by** a newcomer's pilot of 0.7.0.

**How it showed.** The forwarder's unit could not be pointed at syslog or HTTP. A forwarder sent a replaced token for ever. A worker node took the keeper's HTTP port.

**Cause.** The unit fixed `--to`, and had no folder for a position. The token was read once. Both roles had one default port.

**Fix.** The unit gives `--default-to`, which any `--to` beats, and a state directory. The token's file is read for each request. A worker node's default port is 7481.

**Cost.** One small read for each HTTP request. Whoever scrapes a worker node on its default port must use the new one.

**Tests.** `delivery/forward-unit-reaches-no-siem.py`, `delivery/forwarder-keeps-a-replaced-token.py` and `commands/worker-takes-the-keepers-http-port.py`.
