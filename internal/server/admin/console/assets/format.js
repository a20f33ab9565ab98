const numberFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 1 });
const timeFormat = new Intl.DateTimeFormat("en", { timeStyle: "medium", hourCycle: "h23" });
const dateTimeFormat = new Intl.DateTimeFormat("en", { dateStyle: "medium", timeStyle: "medium", hourCycle: "h23" });

export const formatNumber = (value) => numberFormat.format(value);
export const formatTime = (time) => timeFormat.format(new Date(time));
export const formatDateTime = (time) => dateTimeFormat.format(new Date(time));
export const formatEnum = (value = "") => value.replaceAll("_", " ");
/** The API counts the first join as a rejoin. */
export const formatStep = ({ epoch, step }) => (epoch === 1 ? "join" : formatEnum(step));

export function formatDuration(durationMs) {
  return durationMs < 120_000 ? `${formatNumber(durationMs / 1000)} s` : `${formatNumber(durationMs / 60_000)} min`;
}

export const formatFreezeDuration = (freeze) => (freeze.estimated ? "about " : "") + formatDuration(freeze.duration_ms);

/** Formats `value` with a decimal prefix on `unit`. */
export function formatQuantity(value, unit) {
  const exponent = Math.min(3, Math.floor(Math.log10(Math.max(value, 1)) / 3));
  return `${formatNumber(value / 1000 ** exponent)} ${["", "k", "M", "G"][exponent]}${unit}`;
}
