// What the list and the dialog make of an EVE record.

/** @import { EveRecord } from "./types" */

/**
 * @param {string} address
 * @param {number | undefined} port
 */
export function endpoint(address, port) {
  if (!port) return address;
  return address.includes(":") ? `[${address}]:${port}` : `${address}:${port}`;
}

/** @param {string} line */
export function readAlert(line) {
  /** @type {unknown} */
  const parsed = JSON.parse(line);
  const record = /** @type {EveRecord} */ (parsed);
  const text = (/** @type {string} */ name) => record.alert.metadata[name]?.join(" ") ?? "";
  const isProvisional = "provisional" in record.alert.metadata;
  const key = ["rule", "window", "zone", "subject"].map(text).join(" ");
  return {
    record,
    /** A provisional alert shares it with the saved one that confirms it. */
    key,
    isProvisional,
    offset: isProvisional ? `provisional ${key}` : text("log_offset"),
    time: record.timestamp.slice(0, 23).replace("T", " "),
    rule: text("rule"),
    title: record.alert.signature,
    subject: text("subject"),
    direction: text("direction"),
    summary: text("summary"),
    /** "true", "false", or empty if the rule does not say. */
    spoofable: text("spoofable"),
    owner: {
      zone: text("zone") || "0",
      subscriber: text("client_ports") && `${record.src_ip}:${text("client_ports")}`,
    },
    client: endpoint(record.src_ip, record.src_port),
    server: endpoint(record.dest_ip, record.dest_port),
  };
}

/** @typedef {ReturnType<typeof readAlert>} Alert */

/** @param {string} lines */
export const readAlerts = (lines) => lines.split("\n").filter(Boolean).map(readAlert);
