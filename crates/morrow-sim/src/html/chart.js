// Draws the timeline. Only the visible views are drawn, so the length of a run does not matter.

const COLORS = {
  finalized: "#2b6cb0", notarized: "#9cc7ee", nullified: "#e8a13a", conflict: "#a435a8",
  absent: "#eef0f4", violation: "#c4262e", fault: "#6b7488", text: "#1c2330", faulty: "#c4262e",
  invalid: "#e0564f", manipulated: "#6d1a36", stall: "#8a5a00",
};
const LANE_HEIGHT = 18, AXIS_HEIGHT = 34, MIN_GUTTER_WIDTH = 96;
const FONT = "11px system-ui, sans-serif";

function getVoteColor(bits) {
  if (bits & INVALID) return COLORS.invalid;
  if (bits & CONFLICT) return COLORS.conflict;
  if (bits & NULLIFY) return COLORS.nullified;
  if (bits & FINALIZE) return COLORS.finalized;
  return bits & NOTARIZE ? COLORS.notarized : COLORS.absent;
}

class Chart {
  constructor(canvas, data) {
    Object.assign(this, data, { canvas, context: canvas.getContext("2d") });
    const faultKinds = listDistinct(data.scenario.faults.map((fault) => fault.kind));
    this.lanes = ["longest stall", ...faultKinds, ...Object.keys(data.report.counters.attacks)];
    this.context.font = FONT;
    this.gutterWidth = Math.max(MIN_GUTTER_WIDTH, ...this.lanes.map((label) => Math.ceil(this.context.measureText(label).width) + 14));
    this.rowHeight = Math.max(3, Math.min(22, Math.floor(320 / data.roles.length)));
    this.viewsTop = AXIS_HEIGHT + this.lanes.length * LANE_HEIGHT;
    this.rowsTop = this.viewsTop + 2 * LANE_HEIGHT + 8;
    this.height = this.rowsTop + data.roles.length * this.rowHeight + 6;
  }

  // `order` lists the validators from top to bottom.
  draw({ startMs, spanMs, order, selected }) {
    const { canvas, context } = this;
    Object.assign(this, { startMs, spanMs, order, width: canvas.clientWidth });
    canvas.style.height = `${this.height}px`;
    canvas.width = this.width * devicePixelRatio;
    canvas.height = this.height * devicePixelRatio;
    context.scale(devicePixelRatio, devicePixelRatio);
    context.font = FONT;
    context.textBaseline = "middle";
    this.drawGutter();
    context.beginPath();
    context.rect(this.gutterWidth, 0, this.width, this.height);
    context.clip();
    this.drawAxis();
    this.scenario.faults.forEach((fault) => this.drawBar(fault.kind, `${COLORS.fault}99`, fault.at_ms, fault.at_ms + fault.duration_ms));
    if (this.gap.isStall) this.drawBar("longest stall", COLORS.stall, this.gap.startMs, this.gap.endMs, formatSeconds(this.gap.durationMs));
    const visible = this.views.filter((v) => v.end_ms >= startMs && v.entered_ms <= startMs + spanMs);
    visible.forEach((view) => this.drawView(view));
    visible.forEach((view) => this.drawMarks(view, view === selected));
    if (this.report.stabilization_ms > 0) this.drawRule(this.report.stabilization_ms, "stable", COLORS.text);
    this.report.violations.toReversed().forEach((v) => this.drawRule(v.time_ms, v.promise, COLORS.violation));
  }

  toX(timeMs) {
    return this.gutterWidth + ((timeMs - this.startMs) / this.spanMs) * (this.width - this.gutterWidth);
  }

  toY(validator) {
    return this.rowsTop + this.order.indexOf(validator) * this.rowHeight;
  }

  findCell(x, y) {
    const view = this.views.findLast((candidate) => this.toX(candidate.entered_ms) <= x);
    return { view, validator: this.order[Math.floor((y - this.rowsTop) / this.rowHeight)] };
  }

  fillRectangle(color, x, y, width, height) {
    this.context.fillStyle = color;
    this.context.fillRect(x, y, width, height);
  }

  // Text that is wider than `maxWidth` is left out.
  drawText(text, color, x, y, align, maxWidth = Infinity) {
    if (this.context.measureText(text).width > maxWidth) return;
    Object.assign(this.context, { fillStyle: color, textAlign: align });
    this.context.fillText(text, x, y);
  }

  drawGutter() {
    const drawLabel = (text, y, color = COLORS.text) => this.drawText(text, color, this.gutterWidth - 12, y, "right");
    [...this.lanes, "view", "leader"].forEach((text, lane) => drawLabel(text, AXIS_HEIGHT + (lane + 0.5) * LANE_HEIGHT));
    const labelStep = Math.ceil(14 / this.rowHeight);
    this.order.forEach((validator, row) => {
      const y = this.rowsTop + row * this.rowHeight, role = this.roles[validator];
      const color = role === "honest" ? COLORS.text : COLORS.faulty;
      if (role !== "honest") this.fillRectangle(color, this.gutterWidth - 8, y, 5, this.rowHeight);
      if (row % labelStep === 0) drawLabel(role === "honest" ? `${validator}` : `${role} ${validator}`, y + this.rowHeight / 2, color);
    });
  }

  drawAxis() {
    const minStepMs = (this.spanMs * 70) / (this.width - this.gutterWidth);
    const power = 10 ** Math.floor(Math.log10(minStepMs));
    const stepMs = power * [1, 2, 5, 10].find((factor) => power * factor >= minStepMs);
    for (let tick = Math.ceil(this.startMs / stepMs); tick * stepMs <= this.startMs + this.spanMs; tick++) {
      const x = this.toX(tick * stepMs);
      this.fillRectangle(COLORS.fault, x, 0, 1, 14);
      this.drawText(`${(tick * stepMs) / 1000} s`, COLORS.fault, x + 4, 7, "left");
    }
  }

  drawBar(lane, color, startMs, endMs, label = "") {
    const x = Math.max(this.toX(startMs), this.gutterWidth - 2);
    const width = Math.max(2, Math.min(this.toX(endMs), this.width) - x - 1);
    const y = AXIS_HEIGHT + this.lanes.indexOf(lane) * LANE_HEIGHT;
    this.fillRectangle(color, x, y + 2, width, LANE_HEIGHT - 4);
    this.drawText(label, "#fff", x + width / 2, y + LANE_HEIGHT / 2, "center", width);
  }

  getColumn(view) {
    const x = Math.round(this.toX(view.entered_ms)), width = Math.round(this.toX(view.end_ms)) - x;
    return { x, width: width > 3 ? width - 1 : Math.max(1, width) };
  }

  drawView(view) {
    const { x, width } = this.getColumn(view), outcome = getOutcome(view);
    const center = x + width / 2, top = this.viewsTop;
    Object.keys(view.actions).forEach((name) => this.drawBar(name, `${COLORS.faulty}88`, view.entered_ms, view.end_ms));
    const isManipulated = view.isManipulated && outcome === "finalized" && !view.is_guarded;
    this.fillRectangle(isManipulated ? COLORS.manipulated : COLORS[outcome], x, top, width, LANE_HEIGHT);
    if (view.is_guarded) this.fillRectangle(COLORS.text, x, top + LANE_HEIGHT - 3, width, 3);
    this.drawText(`${view.view}`, outcome === "finalized" ? "#fff" : COLORS.text, center, top + LANE_HEIGHT / 2, "center", width);
    const leaderColor = this.roles[view.leader] === "honest" ? COLORS.text : COLORS.faulty;
    this.drawText(`${view.leader}`, leaderColor, center, top + 1.5 * LANE_HEIGHT, "center", width - 1);
    const cellHeight = this.rowHeight > 3 ? this.rowHeight - 1 : this.rowHeight;
    this.order.forEach((validator, row) => {
      const color = getVoteColor(getVoteBits(view, validator));
      this.fillRectangle(isManipulated && color === COLORS.finalized ? COLORS.manipulated : color, x, this.rowsTop + row * this.rowHeight, width, cellHeight);
    });
  }

  drawMarks(view, isSelected) {
    const { x, width } = this.getColumn(view);
    this.drawDot("#000", x + width / 2, view.leader);
    view.blamed.forEach(([validator]) => this.drawDot(COLORS.violation, x + width / 4, validator));
    if (!isSelected) return;
    this.context.strokeStyle = COLORS.text;
    this.context.strokeRect(x - 0.5, this.viewsTop - 0.5, width + 1, this.height - this.viewsTop - 4);
  }

  drawDot(color, x, validator) {
    const { context } = this;
    context.beginPath();
    context.arc(x, this.toY(validator) + (this.rowHeight - 1) / 2, Math.min(5, 1 + this.rowHeight / 2), 0, 2 * Math.PI);
    Object.assign(context, { fillStyle: color, strokeStyle: "#fff" });
    context.fill();
    context.stroke();
  }

  drawRule(timeMs, label, color) {
    const x = Math.min(this.toX(timeMs), timeMs <= this.startMs + this.spanMs ? this.width - 2 : Infinity);
    const labelWidth = this.context.measureText(label).width + 6;
    const labelX = x + labelWidth > this.width ? x - labelWidth : x;
    this.fillRectangle(color, x, 17, 1.5, this.height);
    this.fillRectangle(color, labelX, 17, labelWidth, 14);
    this.drawText(label, "#fff", labelX + 3, 24, "left");
  }
}
