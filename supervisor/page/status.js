// @ts-check
"use strict";

const REFRESH_INTERVAL_MS = 3000;
const REQUEST_TIMEOUT_MS = 5000;
const MAX_ROW_COUNT = 100;
const RING_RADIUS = 80;
/** The conditions of a range, the most urgent first. */
const CONDITIONS = ["unavailable", "read_only", "unknown", "degraded", "resizing", "ok"];

/**
 * @typedef {{prefix: string, health: string, cause?: string, next_step?: string, outage_seconds?: number,
 *   recovered_seconds_ago?: number, size: number, registered_count: number | null, generation: number,
 *   epoch: number, age_seconds: number | null, record_count: number | null, resize?: string}} Group
 * @typedef {{version: string, capabilities: string[], peer_count: number}} Build
 * @typedef {{prefix: string, condition: string, note: string, group?: Group}} KeyRange
 * @typedef {{network_id: string, state: string, health: string, summary: string, warnings: string[], groups: Group[],
 *   gaps: string[], list_count: number, countersignature_count: number,
 *   admission: Record<string, number> & {builds: Build[] | null}}} Status
 */

/** The summary to show if the next request fails. */
let staleSummary = "";

/** @param {string} id */
function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} tag @param {string | number | undefined} text */
function createElement(tag, text) {
  const element = document.createElement(tag);
  element.textContent = typeof text === "number" ? text.toLocaleString("en") : (text ?? "");
  return element;
}

/** @param {number} seconds */
function formatDuration(seconds) {
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.floor(seconds / 60)} min` : `${Math.floor(seconds / 3600)} h`;
}

/** @param {Group} group @returns {KeyRange} */
function describeGroup(group) {
  const lines = [group.cause, group.next_step];
  if (group.outage_seconds !== undefined) {
    const outage = formatDuration(group.outage_seconds);
    lines.push(
      group.recovered_seconds_ago === undefined
        ? `The outage was detected ${outage} ago.`
        : `Recovered ${formatDuration(group.recovered_seconds_ago)} ago, after an outage of ${outage}.`,
    );
  }
  const condition = group.health === "ok" && group.resize ? "resizing" : group.health;
  return { prefix: group.prefix, condition, note: lines.filter(Boolean).join("\n"), group };
}

/** Returns the arc of a range: a circle of path length 1 with one dash. @param {KeyRange} range */
function drawArc(range) {
  const bits = range.prefix.replace("*", "");
  const length = 2 ** -bits.length;
  const start = parseInt(`0${bits}`, 2) * length;
  const arc = document.createElementNS("http://www.w3.org/2000/svg", "circle");
  const attributes = {
    class: range.condition,
    r: RING_RADIUS,
    pathLength: 1,
    transform: `rotate(${360 * start - 90})`,
    // A range that needs attention stays visible among thousands.
    "stroke-dasharray": `${Math.max(length - Math.min(length / 8, 0.003), range.condition === "ok" ? 0 : 0.003)} 1`,
  };
  for (const [name, value] of Object.entries(attributes)) arc.setAttribute(name, String(value));
  arc.appendChild(document.createElementNS(arc.namespaceURI, "title")).textContent = `${range.prefix}: ${range.condition}`;
  return arc;
}

/** @param {KeyRange} range */
function createRows({ prefix, condition, note, group }) {
  const details = group
    ? [
        `${group.registered_count ?? "unknown"} of ${group.size}`,
        group.generation,
        group.epoch,
        group.age_seconds === null ? "unknown" : `${formatDuration(group.age_seconds)} ago`,
        group.record_count ?? "unknown",
      ]
    : [];
  const row = createElement("tr", "");
  row.className = condition;
  row.append(...[prefix, condition.replace("_", " "), ...details].map((value) => createElement("td", value)));
  if (!note) return [row];
  const noteRow = createElement("tr", "");
  noteRow.className = "note";
  noteRow.appendChild(createElement("td", note)).setAttribute("colspan", "7");
  return [row, noteRow];
}

/** @param {Status} status */
function renderCounters({ admission, list_count, countersignature_count }) {
  const counters = {
    "Registered peers": admission.peer_count,
    "Distinct addresses": admission.address_count,
    "Registrations per second": admission.demand,
    "Hashes per registration": admission.work,
    "Refused registrations": admission.refusal_count,
    "Failed challenges": admission.failed_challenge_count,
    "Candidate lists signed": list_count,
    "Configurations countersigned": countersignature_count,
  };
  getElement("counters").replaceChildren(
    ...Object.entries(counters).flatMap(([name, value]) => [createElement("dt", name), createElement("dd", value)]),
  );
  getElement("builds").replaceChildren(
    ...(admission.builds ?? []).flatMap((build) => [
      createElement("dt", [build.version, ...build.capabilities].join(" +")),
      createElement("dd", build.peer_count),
    ]),
  );
}

/** @param {Status} status */
function renderStatus(status) {
  /** @type {KeyRange[]} */
  const ranges = [
    ...status.gaps.map((prefix) => ({ prefix, condition: "unknown", note: "No peer has reported this range." })),
    ...status.groups.map(describeGroup),
  ];
  ranges.sort(
    (a, b) =>
      CONDITIONS.indexOf(a.condition) - CONDITIONS.indexOf(b.condition) ||
      Number(!a.note) - Number(!b.note) ||
      (a.group?.age_seconds ?? 0) - (b.group?.age_seconds ?? 0),
  );
  getElement("network").textContent = `Network ${status.network_id}`;
  getElement("summary").textContent = status.summary;
  getElement("summary").className = status.health;
  staleSummary = `Stale data from ${new Date().toLocaleString()}. ${status.summary}`;
  getElement("warnings").replaceChildren(...status.warnings.map((warning) => createElement("li", warning)));
  getElement("group-count").textContent = `${status.groups.length} ${status.groups.length === 1 ? "group" : "groups"}`;
  getElement("state").textContent = status.state.replace("_", " ");
  getElement("ring").replaceChildren(...ranges.map(drawArc).reverse());
  getElement("ranges").replaceChildren(...ranges.slice(0, MAX_ROW_COUNT).flatMap(createRows));
  getElement("omitted").textContent =
    ranges.length > MAX_ROW_COUNT ? `${ranges.length - MAX_ROW_COUNT} more are not listed.` : "";
  renderCounters(status);
  getElement("content").hidden = false;
}

async function refreshStatus() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  let failure = "";
  try {
    const response = await fetch("v1/status", {
      headers: { Authorization: `Bearer ${token}` },
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    if (response.ok) renderStatus(await response.json());
    else if (response.status === 401) failure = "The token is missing or wrong. Open the URL that `pollen ring page` prints.";
    else failure = (await response.json()).detail;
  } catch (error) {
    failure = `The supervisor does not answer (${error}).`;
  }
  getElement("error").textContent = failure;
  getElement("error").hidden = !failure;
  getElement("content").classList.toggle("stale", Boolean(failure));
  if (failure) getElement("summary").textContent = staleSummary;
  setTimeout(refreshStatus, REFRESH_INTERVAL_MS);
}

refreshStatus();
