// @ts-check
"use strict";

const REFRESH_INTERVAL_MS = 3000;
const MAX_ROW_COUNT = 100;
const RING_RADIUS = 80;
/** The conditions of a range, the most urgent first. */
const CONDITIONS = ["gap", "silent", "list_exhausted", "degraded", "resizing", "ok"];

/**
 * @typedef {{prefix: string, health: string, size: number, registered_count: number, generation: number,
 *   epoch: number, age_seconds: number, record_count: number, resize?: string}} Group
 * @typedef {{prefix: string, condition: string, group?: Group}} KeyRange
 * @typedef {{network_id: string, state: string, groups: Group[], gaps: string[], list_count: number,
 *   countersignature_count: number, admission: Record<string, number>}} Status
 */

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

/** @param {Group} group */
function classifyGroup(group) {
  if (group.health !== "ok") return group.health;
  if (3 * group.registered_count <= 2 * group.size) return "degraded";
  return group.resize ? "resizing" : "ok";
}

/** @param {number} seconds */
function formatAge(seconds) {
  if (seconds < 120) return `${seconds} s ago`;
  return seconds < 7200 ? `${Math.floor(seconds / 60)} min ago` : `${Math.floor(seconds / 3600)} h ago`;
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
function createRow({ prefix, condition, group }) {
  const details = group
    ? [
        `${group.registered_count} of ${group.size}`,
        group.generation,
        group.epoch,
        formatAge(group.age_seconds),
        group.record_count,
      ]
    : [];
  const row = createElement("tr", "");
  row.className = condition;
  row.append(...[prefix, condition.replace("_", " "), ...details].map((value) => createElement("td", value)));
  return row;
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
}

/** @param {Status} status */
function renderStatus(status) {
  /** @type {KeyRange[]} */
  const ranges = [
    ...status.gaps.map((prefix) => ({ prefix, condition: "gap" })),
    ...status.groups.map((group) => ({ prefix: group.prefix, condition: classifyGroup(group), group })),
  ];
  ranges.sort(
    (a, b) =>
      CONDITIONS.indexOf(a.condition) - CONDITIONS.indexOf(b.condition) ||
      (a.group?.age_seconds ?? 0) - (b.group?.age_seconds ?? 0),
  );
  getElement("network").textContent = `Network ${status.network_id}`;
  getElement("group-count").textContent = `${status.groups.length} ${status.groups.length === 1 ? "group" : "groups"}`;
  getElement("state").textContent = status.state.replace("_", " ");
  getElement("ring").replaceChildren(...ranges.map(drawArc).reverse());
  getElement("ranges").replaceChildren(...ranges.slice(0, MAX_ROW_COUNT).map(createRow));
  getElement("omitted").textContent =
    ranges.length > MAX_ROW_COUNT ? `${ranges.length - MAX_ROW_COUNT} more are not listed.` : "";
  renderCounters(status);
  getElement("content").hidden = false;
}

async function refreshStatus() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  let failure = "";
  try {
    const response = await fetch("v1/status", { headers: { Authorization: `Bearer ${token}` } });
    if (response.ok) renderStatus(await response.json());
    else if (response.status === 401) failure = "The token is missing or wrong. Open the URL that `pollen ring page` prints.";
    else failure = (await response.json()).detail;
  } catch (error) {
    failure = `The supervisor does not answer (${error}). The figures below may be out of date.`;
  }
  getElement("error").textContent = failure;
  getElement("error").hidden = !failure;
  setTimeout(refreshStatus, REFRESH_INTERVAL_MS);
}

refreshStatus();
