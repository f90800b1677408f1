// Derives the cluster's rates and latency quantiles from the nodes' counters.

export const HISTORY_MILLISECONDS = 5 * 60 * 1000;
// A longer interval, such as that of a hidden tab, leaves a gap, because its average could hide an outage.
const MAX_SAMPLE_INTERVAL_MILLISECONDS = 3000;
const COUNTERS = ["receipts", "duplicates", "rejections", "refusals"];

export class TrafficHistory {
  samples = [];
  #previousByNode = new Map();

  addSample(time, activities) {
    const sample = { time };
    const countsByBound = new Map();
    let receiptCount = 0;
    let nodeCount = 0;
    for (const current of activities) {
      const previous = this.#previousByNode.get(current.node);
      this.#previousByNode.set(current.node, { ...current, time });
      if (previous?.boot_id !== current.boot_id || time <= previous.time || time - previous.time > MAX_SAMPLE_INTERVAL_MILLISECONDS) continue;
      const seconds = (time - previous.time) / 1000;
      nodeCount++;
      receiptCount += current.receipts - previous.receipts;
      for (const counter of COUNTERS) sample[counter] = (sample[counter] ?? 0) + (current[counter] - previous[counter]) / seconds;
      current.latency?.forEach(({ seconds: bound, count }, index) => {
        countsByBound.set(bound, (countsByBound.get(bound) ?? 0) + count - previous.latency[index].count);
      });
    }
    if (receiptCount > 0) {
      sample.p50 = 1000 * interpolateRank(countsByBound, 0.5 * receiptCount);
      sample.p99 = 1000 * interpolateRank(countsByBound, 0.99 * receiptCount);
    }
    this.samples = this.samples.filter((old) => time - old.time < HISTORY_MILLISECONDS);
    this.samples.push(nodeCount > 0 ? sample : { time });
  }
}

// countsByBound is a cumulative histogram. A rank beyond it gives its highest bound.
function interpolateRank(countsByBound, rank) {
  let [lowerBound, lowerCount] = [0, 0];
  for (const [bound, count] of countsByBound) {
    if (count >= rank) return lowerBound + ((bound - lowerBound) * (rank - lowerCount)) / (count - lowerCount);
    [lowerBound, lowerCount] = [bound, count];
  }
  return lowerBound;
}
