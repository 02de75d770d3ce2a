"""A page in headless Chromium, driven through the DevTools pipe."""

import json
import os
import shutil
import subprocess as sp

from .bed import T, spawn


class Page:
    def __init__(self, url):
        flags = "--headless --no-sandbox --disable-gpu --disable-background-networking --remote-debugging-pipe"
        flags += f" --window-size=1440,900 --user-data-dir={T}/browser --no-proxy-server"
        flags += " --blink-settings=primaryHoverType=2,availableHoverTypes=2"  # It has a mouse.
        assert shutil.which("chromium"), "this needs chromium"
        self.browser = spawn(
            "browser", "sh", "-c", f"exec chromium {flags} 3<&0 4>&1 >&2", stdin=sp.PIPE, stdout=sp.PIPE
        )
        self.calls, self.unread, self.session = 0, b"", {}
        target = self.call("Target.createTarget", url=url)["targetId"]
        self.session = self.call("Target.attachToTarget", targetId=target, flatten=True)

    def call(self, method, **params):
        self.calls += 1
        message = {"id": self.calls, "method": method, "params": params, **self.session}
        os.write(self.browser.stdin.fileno(), json.dumps(message).encode() + b"\0")
        while True:
            while b"\0" not in self.unread:
                more = os.read(self.browser.stdout.fileno(), 1 << 16)
                assert more, "the browser has gone"
                self.unread += more
            text, self.unread = self.unread.split(b"\0", 1)
            if (answer := json.loads(text)).get("id") == self.calls:
                return answer.get("result", {})

    def value(self, script):
        return self.call("Runtime.evaluate", expression=script, returnByValue=True).get("result", {}).get("value")

    def text(self, selector):
        return self.value(f"document.querySelector({json.dumps(selector)})?.innerText") or ""

    def close(self):
        self.session = {}
        self.call("Browser.close")
        self.browser.wait(10)
