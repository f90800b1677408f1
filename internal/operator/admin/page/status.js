// Polls overview.json and renders it.

import { createElement, createLinearScale, createLogarithmicScale, formatNumber, renderPlot, updateChildren } from "./render.js";
import { TrafficHistory } from "./traffic.js";

const POLL_MILLISECONDS = 1000;
const REQUEST_TIMEOUT_MILLISECONDS = 3000;
const MAX_CHECKPOINT_AGE_MILLISECONDS = 5000;
const MAX_FAILOVER_COUNT = 16;
const MAX_NODE_ROW_COUNT = 100;
const MAX_PROBLEM_COUNT = 20;
const CLASSES_BY_STATE = { healthy: "ok", ready: "ok", active: "ok", degraded: "warning", recovering: "warning", frozen: "muted" };
const DATA_NAMES = { write_set: "write set", segments: "sealed segments", index: "deduplication index" };

const traffic = new TrafficHistory();
// Newest first. A node forgets its takeovers when it restarts, so the page retains them.
let failovers = [];

const getStateClass = (state) => `badge ${CLASSES_BY_STATE[state] ?? "error"}`;
const createBadge = (state) => createElement("span", getStateClass(state), state);
const createCell = (...children) => createElement("td", "", ...children);
const createNumberCell = (text, className = "") => createElement("td", `number ${className}`, text);
const createRow = (...cells) => createElement("tr", "", ...cells);
const describeOmitted = (items, limit) => (items.length > limit ? [`and ${formatNumber(items.length - limit)} more`] : []);
const formatTime = (time) => new Date(time).toISOString().slice(0, 19).replace("T", " ");
const formatDuration = (seconds) => (seconds < 10 ? `${formatNumber(1000 * seconds)} ms` : `${formatNumber(seconds)} s`);

function getShardState(shard, now) {
  if (shard.error) return "unavailable";
  if (now - shard.timestamp > MAX_CHECKPOINT_AGE_MILLISECONDS) return "stalled";
  return shard.frozen ? "frozen" : "active";
}

function listProblems({ time, nodes, shards, redundancy, activity }) {
  return [
    ...shards.filter((shard) => shard.error).map((shard) => `${shard.name}: ${shard.error}`),
    ...shards.filter((shard) => getShardState(shard, time) === "stalled").map((shard) => `${shard.name}: no commit since ${formatTime(shard.timestamp)}`),
    ...nodes.filter((node) => node.state !== "ready").map((node) => `Node ${node.name} is ${node.state}`),
    ...activity.flatMap(({ node, waiting = [] }) => waiting.map((reason) => `Node ${node} is waiting: ${reason}`)),
    ...listRedundancyProblems(redundancy.filter((item) => item.copies < item.expected_copies)),
  ];
}

function listRedundancyProblems(items) {
  const joinDistinct = (values) => [...new Set(values)].sort().join(", ");
  if (items.length === 0) return [];
  return [`Copies are missing in ${joinDistinct(items.map((item) => item.shard))}: ${joinDistinct(items.map((item) => DATA_NAMES[item.data]))}`];
}

function renderHealth(state, problems) {
  Object.assign(document.getElementById("health"), { className: getStateClass(state), textContent: state });
  document.title = `tilelog: ${state}`;
  document.querySelector("main").classList.toggle("stale", state === "disconnected");
  updateChildren("problems", [...problems.slice(0, MAX_PROBLEM_COUNT), ...describeOmitted(problems, MAX_PROBLEM_COUNT)].map((text) => createElement("li", "", text)));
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
    createCell(shard.sequencer || "–"),
    createNumberCell(formatNumber(shard.tree_size)),
    createNumberCell(shard.timestamp ? formatTime(shard.timestamp) : "–"),
    createCell(shard.write_set?.join(", ") ?? "–"),
    ...Object.keys(DATA_NAMES).map(createCopiesCell),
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

function renderFailovers(activity) {
  const all = [...failovers, ...activity.flatMap((item) => item.takeovers ?? [])];
  const distinct = new Map(all.map((failover) => [`${failover.shard} ${failover.epoch}`, failover]));
  failovers = [...distinct.values()].sort((a, b) => Date.parse(b.time) - Date.parse(a.time)).slice(0, MAX_FAILOVER_COUNT);
  const rows = failovers.map((failover) =>
    createRow(
      createCell(formatTime(failover.time)),
      createCell(failover.shard),
      createCell(`${failover.from} → ${failover.to}`),
      createCell(failover.cause),
      createNumberCell(formatDuration(failover.seconds)),
      createNumberCell(formatDuration(failover.commit_gap_seconds)),
    ),
  );
  updateChildren("failovers", rows.length > 0 ? rows : [createRow(createElement("td", "muted", "None"))]);
}

function renderOverview(overview) {
  const problems = listProblems(overview);
  renderHealth(problems.length > 0 ? "degraded" : "healthy", problems);
  document.getElementById("source").textContent =
    `seen from ${overview.name} at ${formatTime(overview.time)} UTC · traffic of ${overview.activity.length} of ${overview.nodes.length} nodes`;
  updateChildren("shards", overview.shards.map((shard) => createShardRow(shard, overview)));
  renderNodes(overview);
  renderFailovers(overview.activity);

  traffic.addSample(overview.time, overview.activity);
  const failoverTimes = failovers.map((failover) => Date.parse(failover.time));
  renderPlot("rate", traffic.samples, { receipts: "primary", refusals: "error" }, createLinearScale, failoverTimes);
  renderPlot("latency", traffic.samples, { p50: "primary", p99: "warning" }, createLogarithmicScale, failoverTimes);
}

async function pollOverview() {
  const nextPollTime = performance.now() + POLL_MILLISECONDS;
  try {
    const response = await fetch("overview.json", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLISECONDS) });
    renderOverview({ redundancy: [], ...(await response.json()) });
  } catch (error) {
    renderHealth("disconnected", [`This node does not answer (${error.message}). The figures below are old; try another node.`]);
  }
  setTimeout(pollOverview, nextPollTime - performance.now());
}

pollOverview();
