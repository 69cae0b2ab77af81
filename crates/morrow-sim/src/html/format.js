// Formats numbers and lists.

const formatNumber = (value) => Math.round(value).toLocaleString("en");
const formatSeconds = (timeMs) => `${(timeMs / 1000).toFixed(2)} s`;
const formatMilliseconds = (timeMs) => `${formatNumber(timeMs)} ms`;
const formatCount = (count, noun) => `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
const formatValidators = (indexes) => `${indexes.length === 1 ? "validator" : "validators"} ${formatIndexes(indexes)}`;
const formatPercentile = (distribution, name) => (distribution.count ? formatMilliseconds(distribution[name]) : "no samples");
const listDistinct = (items) => [...new Set(items)];

// Prints runs of consecutive indexes as ranges.
function formatIndexes(indexes) {
  const ranges = [];
  for (const index of indexes.toSorted((a, b) => a - b)) {
    if (ranges.at(-1)?.[1] === index - 1) ranges.at(-1)[1] = index;
    else ranges.push([index, index]);
  }
  return ranges.map(([first, last]) => (first === last ? first : `${first}–${last}`)).join(", ");
}

