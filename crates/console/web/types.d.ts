// What the API answers. `Status` is the part of `seine status --json` that the page uses.

export interface Waiting {
  taps: { name: string; since_ns: number }[];
  behind_ms: number;
  repairing: boolean;
  no_provisional: "memory" | "disks" | "workers" | null;
}

export interface Status {
  sampled_unix_ms: number;
  server_id: string;
  keeping_up: boolean;
  named_problems: Problem[];
  waiting: Waiting | null;
  workers: number;
  workers_wanted: number;
  shards: number;
  moving_shards: number;
  reshapes: { tier: string; from: number; to: number; step: string }[];
  hot_shards: number[];
  flows: number;
  packets: {
    offered: number;
    accepted: number;
    refused: number;
    refused_by_reason: Record<string, number>;
  };
  alerts: number;
  horizon_ns: number;
  saved_ns: number;
  delay_ms: number;
  worker_state_bytes: number;
  store_state_bytes: number;
  rules: { version: number; waiting: number | null };
  sources: Source[];
  worker_nodes: WorkerNode[];
  keepers: Keeper[];
  groups: Group[];
}

export interface Problem {
  kind: string;
  subject: string;
  text: string;
}

export interface Source {
  name: string;
  standing: string;
  attended: boolean;
  promised_ns: number;
  accepted: number;
  refused: number;
  kernel_drops: number;
  card_drops: number;
  missed: number;
  blind_ns: number;
  live: boolean;
  clock_offset_ns: number;
  spool_bytes: number;
  spool_limit_bytes: number;
  standbys: number;
}

export interface WorkerNode {
  name: string;
  workers: number;
  draining: boolean;
  shards: number[];
  busy: number;
  packets_per_s: number;
  time_ns: number | null;
}

export interface Keeper {
  name: string;
  address: string;
  up: boolean;
  retired: boolean;
  replicas: number;
}

export interface Group {
  name: string;
  leader: string | null;
  members: string[];
  caught_up: string[];
  disk_bytes: number;
}

export interface Found {
  kept: { start: number; end: number };
  alerts: string[];
  by_rule: Record<string, number>;
  counted_all: boolean;
}

export interface Listing {
  incidents: Incident[];
  total: number;
  severe: number;
  plot: { start_s: number; step_s: number; alerts: number[] };
}

export interface Incident {
  id: string;
  source: string;
  client_ports: string | null;
  target: string | null;
  zone: number | null;
  direction: string | null;
  first_seen: string;
  last_seen: string;
  active: boolean;
  handled: boolean;
  returned: boolean;
  provisional: boolean;
  severity: number;
  rules: string[];
  alerts: number;
  attempts: number;
  ours: boolean;
  broken_into: boolean;
  maybe_broken_into: boolean;
  handled_by: string | null;
  handled_at: string | null;
  handled_why: string | null;
}

export interface Silence {
  id: string;
  rule: string | null;
  target?: string;
  client: string | null;
  server: string | null;
  expires: string;
  why: string;
}

export interface EveRecord {
  timestamp: string;
  src_ip: string;
  src_port?: number;
  dest_ip: string;
  dest_port?: number;
  proto: string;
  community_id?: string;
  alert: {
    signature: string;
    category: string;
    severity: number;
    metadata: Record<string, string[]>;
  };
}

export interface Rules {
  files: Record<string, string[]>;
  rules: Rule[];
  state: State[];
}

export interface Rule {
  name: string;
  title: string;
  description: string;
  enabled: boolean;
  file: string;
  lines: { start: number; end: number }[];
  settings: { name: string; value: string }[];
  changed: string[];
}

export interface State {
  rule: string;
  state: string;
  scope: string;
  placement: string;
  reason: string;
}

export interface FlowRecord {
  src_ip: string;
  src_port?: number;
  dest_ip: string;
  dest_port?: number;
  proto: string;
  flow: { start: string; bytes_toserver: number; bytes_toclient: number };
  metadata: { flowvars: Record<string, string>[] };
}

export interface Tallies {
  total: number;
  top: { key: string; flows: number; bytes: number; first_seen: string }[];
}

export interface Overview {
  coverage: { share: number; text: string; gaps: { since: string; until: string; text: string }[] };
  whole: boolean;
  records: number;
  zone: number;
  began: number;
  got: number;
  answered: number;
  bytes_sent: number;
  bytes_received: number;
  plot: { start_s: number; step_s: number; flows: [number, number][] };
  peers: Tallies;
  names: Tallies;
  answered_by: Tallies;
  flows: FlowRecord[];
}
