// Polls overview.json and renders it.

import { createElement, createLinearScale, createLogarithmicScale, formatNumber, renderPlot, updateChildren } from "./render.js";
import { HISTORY_MILLISECONDS, TrafficHistory } from "./traffic.js";

const POLL_MILLISECONDS = 1000;
const REQUEST_TIMEOUT_MILLISECONDS = 3000;
// These are the limits of diagnosis.IsStalled, by mirror mode.
const MAX_CHECKPOINT_AGE_MILLISECONDS = { asynchronous: 10000, synchronous: 21000, leaving: 21000, detaching: 10000 };
const MAX_TAKEOVER_ROW_COUNT = 16;
const MAX_TAKEOVER_SPREAD_MILLISECONDS = 5000;
const MAX_LISTED_NAME_COUNT = 3;
const MAX_NODE_ROW_COUNT = 100;
const CLASSES_BY_STATE = { healthy: "ok", ready: "ok", serving: "ok", active: "ok", degraded: "warning", recovering: "warning", suspended: "warning", frozen: "muted", "not-created": "muted" };
const DATA_KINDS = ["write_set", "segments", "index"];

const traffic = new TrafficHistory();
// Newest first. A node loses its takeover records when it restarts, so the page retains them.
const takeoversByTable = { failovers: [], moves: [] };
// The plots mark every failover of their period, also those beyond MAX_TAKEOVER_ROW_COUNT.
let failoverTimes = [];

const getStateClass = (state) => `badge ${CLASSES_BY_STATE[state] ?? "error"}`;
const createBadge = (state) => createElement("span", getStateClass(state), state);
const createCell = (...children) => createElement("td", "", ...children);
const createNumberCell = (text, className = "") => createElement("td", `number ${className}`, text);
const createRow = (...cells) => createElement("tr", "", ...cells);
const describeOmitted = (items, limit) => (items.length > limit ? [`and ${formatNumber(items.length - limit)} more`] : []);
const formatTime = (time) => new Date(time).toISOString().slice(0, 19).replace("T", " ");
const formatDuration = (seconds) => (seconds < 10 ? `${formatNumber(1000 * seconds)} ms` : `${formatNumber(seconds)} s`);

function getShardState(shard, now) {
  if (shard.not_created) return "not-created";
  if (shard.error) return "unavailable";
  if (now - shard.timestamp > MAX_CHECKPOINT_AGE_MILLISECONDS[shard.mirror_mode]) return "stalled";
  if (shard.suspended) return "suspended";
  return shard.frozen ? "frozen" : "active";
}

const formatCommands = (text) => text.split("`").map((part, index) => (index % 2 ? createElement("code", "", part) : part));

function createFinding({ health, cause, effect, next_step, details = [] }) {
  const createLine = (label, text) => createElement("p", "", createElement("b", "", label), ...formatCommands(text));
  return createElement(
    "section",
    CLASSES_BY_STATE[health] ?? "error",
    createElement("h2", "", cause),
    createLine("Effect: ", effect),
    createLine("Next step: ", next_step),
    createElement("ul", "", ...details.map((text) => createElement("li", "", text))),
  );
}

function renderHealth(state, findings) {
  Object.assign(document.getElementById("health"), { className: getStateClass(state), textContent: state });
  document.title = `tilelog: ${state}`;
  document.querySelector("main").classList.toggle("stale", state === "disconnected");
  updateChildren("findings", findings.map(createFinding));
}

function createMirrorCell({ error, mirror_mode, mirror_entry_obstacle, bucket_complete }) {
  if (error) return createCell("–");
  if (mirror_entry_obstacle) return createElement("td", "warning", `${mirror_mode}, entering`);
  return bucket_complete === false ? createElement("td", "warning", `${mirror_mode}, incomplete`) : createCell(mirror_mode);
}

function createShardRow(shard, { time, redundancy }) {
  const createCopiesCell = (data) => {
    const item = redundancy.find((item) => item.shard === shard.name && item.data === data);
    if (!item) return createNumberCell("–", "muted");
    return createNumberCell(`${item.copies} of ${item.expected_copies}`, item.copies >= item.expected_copies ? "" : item.copies > 1 ? "warning" : "error");
  };
  return createRow(
    createCell(shard.name),
    createCell(createBadge(getShardState(shard, time))),
    createCell((!shard.error && shard.sequencer) || "–"),
    createNumberCell(shard.error ? "–" : formatNumber(shard.tree_size)),
    createNumberCell(shard.timestamp ? formatTime(shard.timestamp) : "–"),
    createCell(shard.write_set?.join(", ") ?? "–"),
    ...DATA_KINDS.map(createCopiesCell),
    createMirrorCell(shard),
  );
}

function createNodeRow(node, { activity }) {
  const own = activity.find((item) => item.node === node.name);
  return createRow(
    createCell(node.name),
    createCell(createBadge(node.state), node.draining ? " draining" : ""),
    createCell(node.zone ?? "–"),
    createCell(node.address),
    createCell(node.roles.map((role) => (role === "lock" && own?.lock_leader ? "lock (leader)" : role)).join(", ")),
    createNumberCell(node.free_bytes ? `${formatNumber(node.free_bytes / 1e9)} GB` : "–"),
    createCell(own?.version ?? "–"),
  );
}

// A truncated table starts with the nodes that are not ready, and then those that report activity.
function renderNodes(overview) {
  const activeNames = new Set(overview.activity.map((item) => item.node));
  const getRank = (node) => (node.state !== "ready" || node.draining ? 0 : activeNames.has(node.name) ? 1 : 2);
  const nodes = [...overview.nodes];
  if (nodes.length > MAX_NODE_ROW_COUNT) nodes.sort((a, b) => getRank(a) - getRank(b));
  updateChildren("nodes", [
    ...nodes.slice(0, MAX_NODE_ROW_COUNT).map((node) => createNodeRow(node, overview)),
    ...describeOmitted(nodes, MAX_NODE_ROW_COUNT).map((text) => createRow(createElement("td", "muted", text))),
  ]);
}

const renderRows = (id, rows) => updateChildren(id, rows.length > 0 ? rows : [createRow(createElement("td", "muted", "None"))]);

// A group has the takeovers of different shards with one cause, at about one time. Input and groups are newest first.
function groupTakeovers(takeovers) {
  const groups = [];
  for (const takeover of takeovers) {
    const isSameEvent = (group) =>
      group[0].cause === takeover.cause &&
      Date.parse(group[0].time) - Date.parse(takeover.time) <= MAX_TAKEOVER_SPREAD_MILLISECONDS &&
      group.every(({ shard }) => shard !== takeover.shard);
    const group = groups.find(isSameEvent);
    if (group) group.push(takeover);
    else groups.push([takeover]);
  }
  return groups;
}

// The durations are the longest of the group.
function createTakeoverRow(group) {
  const listNames = (field) => [...new Set(group.map((takeover) => takeover[field]))].sort();
  const formatNames = (field, plural) => (listNames(field).length > MAX_LISTED_NAME_COUNT ? `${listNames(field).length} ${plural}` : listNames(field).join(", "));
  const createDurationCell = (field) => createNumberCell(formatDuration(Math.max(...group.map((takeover) => takeover[field]))));
  return createRow(
    createCell(formatTime(group[0].time)),
    Object.assign(createCell(formatNames("shard", "shards")), { title: listNames("shard").join(", ") }),
    createCell(`${formatNames("from", "nodes")} → ${formatNames("to", "nodes")}`),
    createCell(group[0].cause),
    createDurationCell("seconds"),
    createDurationCell("commit_gap_seconds"),
  );
}

function renderTakeovers(id, reported) {
  const distinct = new Map([...takeoversByTable[id], ...reported].map((takeover) => [`${takeover.shard} ${takeover.epoch}`, takeover]));
  const groups = groupTakeovers([...distinct.values()].sort((a, b) => Date.parse(b.time) - Date.parse(a.time))).slice(0, MAX_TAKEOVER_ROW_COUNT);
  takeoversByTable[id] = groups.flat();
  renderRows(id, groups.map(createTakeoverRow));
}

function renderClients(reportsByAPI) {
  const createClientRow = (api, { client, per_second: { requests, errors, bytes } }) =>
    createRow(createCell(api), createCell(client), ...[requests, errors, bytes / 1000].map((rate) => createNumberCell(formatNumber(rate))));
  const createSample = ({ time, client, shard, message }) => createElement("div", "", createElement("span", "muted", `${formatTime(time)} ${client} ${shard} `), message);
  const createErrorRow = (api, { status, cause, per_second, samples }) =>
    createRow(createCell(api), createCell(`${status} ${cause}`), createNumberCell(formatNumber(per_second)), createElement("td", "samples", ...samples.map(createSample)));
  renderRows("clients", reportsByAPI.flatMap(([api, { clients = [] }]) => clients.map((item) => createClientRow(api, item))));
  renderRows("errors", reportsByAPI.flatMap(([api, { errors = [] }]) => errors.map((item) => createErrorRow(api, item))));
}

function renderOverview(overview) {
  renderHealth(overview.health, overview.findings);
  document.getElementById("source").textContent =
    `seen from ${overview.name} at ${formatTime(overview.time)} UTC · traffic of ${overview.activity.length} of ${overview.nodes.length} nodes`;
  updateChildren("shards", overview.shards.map((shard) => createShardRow(shard, overview)));
  renderNodes(overview);
  const takeovers = overview.activity.flatMap((item) => item.takeovers ?? []);
  renderTakeovers("failovers", takeovers.filter((takeover) => !takeover.is_planned));
  renderTakeovers("moves", takeovers.filter((takeover) => takeover.is_planned));
  renderClients(Object.entries({ submit: overview.submissions, read: overview.reads }));

  traffic.addSample(overview.time, overview.activity);
  const reportedTimes = takeovers.filter((takeover) => !takeover.is_planned).map((failover) => Date.parse(failover.time));
  failoverTimes = [...new Set([...failoverTimes, ...reportedTimes])].filter((time) => overview.time - time < HISTORY_MILLISECONDS);
  renderPlot("rate", traffic.samples, { receipts: "primary", refusals: "error", rejections: "warning", duplicates: "muted" }, createLinearScale, failoverTimes);
  renderPlot("latency", traffic.samples, { p50: "primary", p99: "warning" }, createLogarithmicScale, failoverTimes);
}

async function pollOverview() {
  const nextPollTime = performance.now() + POLL_MILLISECONDS;
  try {
    const response = await fetch("overview.json", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLISECONDS) });
    renderOverview({ redundancy: [], ...(await response.json()) });
  } catch (error) {
    renderHealth("disconnected", [
      { cause: "This node does not answer.", effect: "The figures below are old.", next_step: "Open the status page of another node, or run `tilelog status`.", details: [error.message] },
    ]);
  }
  setTimeout(pollOverview, nextPollTime - performance.now());
}

pollOverview();
