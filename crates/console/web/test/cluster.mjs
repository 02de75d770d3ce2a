// A local cluster for the browser tests, with one alert whose subject is markup.

import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { fileURLToPath } from "node:url";

export const MARKUP = "<img/src=x/onerror=alert(1)>";

const ROOT = fileURLToPath(new URL("../../../..", import.meta.url));
const PROGRAM = resolve(ROOT, process.env.CARGO_TARGET_DIR ?? "target", "debug/seine");

const RULES = `use builtin
rule odd_name {
    title "A name with <b>markup</b>"
    id 7
    param window = 60s
    on dns_query {
        if server_port == 53 and client_port == 7 { alert name with { name } }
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

  seine(line) {
    const env = { ...process.env, SEINE_DIR: "cluster" };
    const options = { cwd: this.folder, env, stdio: "pipe", encoding: "utf8", timeout: 120_000 };
    return execFileSync(PROGRAM, line.split(" "), options);
  }

  start() {
    writeFileSync(join(this.folder, "odd.seine"), RULES);
    writeFileSync(join(this.folder, "odd.pcap"), query(MARKUP, 1_800_000_010));
    this.seine("up --workers 2 --worker-nodes 2 --shards 1024 --rules odd.seine");
    this.seine("ingest -r gen:rate=2k,seconds=5,start=1800000000,alerts=20 -r odd.pcap --wait");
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
