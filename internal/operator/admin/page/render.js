// Builds elements. Strings become text nodes, never markup.

const MIN_PLOT_MILLISECONDS = 30 * 1000;
const MARGIN = { top: 12, right: 16, bottom: 20, left: 46 };

export function createElement(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

// An unchanged child stays in the document, so that text in it remains selected.
export function updateChildren(id, children) {
  const parent = document.getElementById(id);
  children.forEach((child, index) => {
    const old = parent.children[index];
    if (!old) parent.append(child);
    else if (!old.isEqualNode(child)) old.replaceWith(child);
  });
  while (parent.children.length > children.length) parent.lastElementChild.remove();
}

export function formatNumber(value) {
  return value?.toLocaleString("en", { maximumFractionDigits: value < 20 ? 1 : 0 }) ?? "–";
}

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.append(...children);
  return shape;
}

// A scale maps values up to maximum onto [0, 1].
export function createLinearScale(maximum) {
  const unit = 10 ** Math.floor(Math.log10(maximum / 4));
  const step = Math.ceil(maximum / 4 / unit) * unit;
  return { ticks: [0, 1, 2, 3, 4].map((index) => index * step), normalize: (value) => value / (4 * step) };
}

export function createLogarithmicScale(maximum) {
  const decadeCount = Math.ceil(Math.log10(maximum));
  return {
    ticks: Array.from({ length: decadeCount + 1 }, (_, index) => 10 ** index),
    normalize: (value) => Math.log10(Math.max(1, value)) / decadeCount,
  };
}

// classesByField selects the fields of samples to draw. An undefined value leaves a gap.
export function renderPlot(id, samples, classesByField, createScale, failoverTimes) {
  const [legend, svg] = document.getElementById(id).children;
  const series = Object.entries(classesByField);
  const latest = samples.at(-1);
  legend.replaceChildren(...series.map(([field, className]) => createElement("span", className, `● ${field} ${formatNumber(latest[field])}`)));

  const [right, bottom] = [svg.clientWidth - MARGIN.right, svg.clientHeight - MARGIN.bottom];
  const duration = MIN_PLOT_MILLISECONDS * Math.max(1, Math.ceil((latest.time - samples[0].time) / MIN_PLOT_MILLISECONDS));
  const scale = createScale(Math.max(4, ...samples.flatMap((sample) => series.map(([field]) => sample[field] ?? 0))));
  const computeX = (time) => right - ((right - MARGIN.left) * (latest.time - time)) / duration;
  const computeY = (value) => bottom - (bottom - MARGIN.top) * scale.normalize(value);

  const shapes = scale.ticks.flatMap((tick) => [
    createShape("line", { x1: MARGIN.left, x2: right, y1: computeY(tick), y2: computeY(tick) }),
    createShape("text", { x: MARGIN.left - 6, y: computeY(tick) + 4, "text-anchor": "end" }, formatNumber(tick)),
  ]);
  for (let age = 0; age <= duration; age += duration / 3) {
    shapes.push(createShape("text", { x: computeX(latest.time - age), y: bottom + 16, "text-anchor": "middle" }, age ? `−${age / 1000} s` : "now"));
  }
  for (const x of failoverTimes.map(computeX).filter((x) => x >= MARGIN.left)) {
    shapes.push(createShape("line", { class: "failover", x1: x, x2: x, y1: MARGIN.top, y2: bottom }));
  }
  for (const [field, className] of series.toReversed()) {
    const commands = samples.map((sample, index) => {
      if (sample[field] === undefined) return "";
      // "h0" makes an isolated point visible.
      return `${samples[index - 1]?.[field] === undefined ? "M" : "L"}${computeX(sample.time)},${computeY(sample[field])}h0`;
    });
    shapes.push(createShape("path", { class: className, d: commands.join("") }));
  }
  svg.replaceChildren(...shapes);
}
