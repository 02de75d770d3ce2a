// A local cluster for the browser tests, with one alert whose subject is markup.

import { execFileSync, spawn } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { fileURLToPath } from "node:url";

export const MARKUP = "<img/src=x/onerror=alert(1)>";

const ROOT = fileURLToPath(new URL("../../../..", import.meta.url));
const PROGRAM = resolve(ROOT, process.env.CARGO_TARGET_DIR ?? "target", "debug/seine");

const RULES = `use builtin
# Finds a name that is asked for from port 7.
rule odd_name {
    title "A name with <b>markup</b>"
    id 7
    param window = 60s
    on dns_query {
        if server_port == 53 and client_port == 7 { alert name saying "asked for {name}" with { name, victim: 203.0.113.99, spoofable: true } }
    }
}`;

/** A pcap of raw IP that holds one DNS query. */
function query(label, unixSeconds) {
  const name = [label.length, ...Buffer.from(label), 4, ...Buffer.from("test"), 0];
  const dns = [0, 1, 1, 0, 0, 1, 0, 0, 0, 0, 0, 0, ...name, 0, 1, 0, 1];
  const udp = [0, 7, 0, 53, 0, 8 + dns.length, 0, 0, ...dns];
  const ip = [0x45, 0, 0, 20 + udp.length, 0, 0, 0, 0, 64, 17, 0, 0, 192, 0, 2, 1, 192, 0, 2, 2];
  const length = ip.length + udp.length;
  const headers = [0xa1b2c3d4, 0x40002, 0, 0, 65535, 101, unixSeconds, 0, length, length];
  return Buffer.concat([
    Buffer.from(new Uint32Array(headers).buffer),
    Buffer.from([...ip, ...udp]),
  ]);
}

export class Cluster {
  folder = mkdtempSync(join(tmpdir(), "seine-console-"));

  options = { cwd: this.folder, env: { ...process.env, SEINE_DIR: "cluster" } };

  seine(line) {
    const options = { ...this.options, stdio: "pipe", encoding: "utf8", timeout: 120_000 };
    return execFileSync(PROGRAM, line.split(" "), options);
  }

  /** The caller kills it. */
  spawn(line) {
    return spawn(PROGRAM, line.split(" "), { ...this.options, stdio: "ignore" });
  }

  start(flags = "", sources = "") {
    writeFileSync(join(this.folder, "odd.seine"), RULES);
    writeFileSync(join(this.folder, "odd.pcap"), query(MARKUP, 1_768_464_010));
    this.seine(`up --workers 2 --worker-nodes 2 --shards 1024 --rules odd.seine${flags}`);
    this.seine(
      `ingest -r gen:rate=2k,seconds=5,start=1768464000,alerts=20 -r odd.pcap${sources} --wait`,
    );
  }

  /** The saved records that pass these flags, newest first. */
  alerts(flags = "") {
    const lines = this.seine(`alerts ${flags}`.trim()).split("\n").filter(Boolean);
    return lines.map((line) => JSON.parse(line)).reverse();
  }

  url() {
    return `http://${this.nodes()[0].http}/`;
  }

  nodes() {
    return JSON.parse(readFileSync(join(this.folder, "cluster/nodes.json"), "utf8"));
  }

  stop() {
    try {
      this.seine("down");
    } finally {
      rmSync(this.folder, { recursive: true });
    }
  }
}
