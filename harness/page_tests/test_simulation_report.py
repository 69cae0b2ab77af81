"""The pages that `morrow sim report` writes."""

import json
import re
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from layout import MARKUP, check_layout
from playwright.sync_api import Locator, Page, Position, expect

OpenReport = Callable[[str], Any]
HAS_COLOR = """(canvas, name) => {
    const {data} = canvas.getContext('2d').getImageData(0, 0, canvas.width, canvas.height);
    const bytes = `${COLORS[name]}ff`.match(/\\w\\w/g).map(digits => parseInt(digits, 16));
    return new Uint32Array(data.buffer).includes(new Uint32Array(Uint8Array.from(bytes).buffer)[0]);
}"""


@pytest.fixture
def open_report(binary: Path, tmp_path: Path, pages: list[Page]) -> OpenReport:
    def run_report(flags: str) -> Any:
        command = [str(binary), "sim", "report", "--json", "--output", "page.html", *flags.split()]
        output = subprocess.check_output(command, cwd=tmp_path)
        for page in pages:
            page.goto((tmp_path / "page.html").as_uri())
        return json.loads(output)["report"]

    return run_report


def has_color(root: Page | Locator, name: str) -> bool:
    return bool(root.locator("canvas").evaluate(HAS_COLOR, name))


def test_healthy_run_has_no_stall_and_a_click_or_tap_selects_a_view(
    open_report: OpenReport, pages: list[Page]
) -> None:
    report = open_report("--scenario honest --validators 4 --views 8")
    for page, select in zip(pages, (Locator.click, Locator.tap), strict=True):
        expect(page.locator(".verdict")).to_contain_text("no promise broke")
        expect(page.locator(".stall")).to_contain_text("There was no stall")
        expect(page.locator(".blame")).to_contain_text("Nobody was blamed")
        expect(page.locator(".promises .untested strong")).to_have_text(re.compile("^P5"))
        assert not any(has_color(page, name) for name in ("invalid", "manipulated", "stall"))
        expect(page.locator(".details h4")).to_have_text("View 1")
        canvas = page.locator("canvas")
        select(canvas, position=Position(x=canvas.evaluate("c => c.clientWidth") - 2, y=80))
        selected = page.locator(".details h4").inner_text()
        assert int(selected.removeprefix("View ")) >= report["views"] - 1
        canvas.hover()
        assert page.locator(".details h4").inner_text() == selected
        check_layout(page, "report-healthy")


def test_stalled_weakened_run_has_no_samples_beside_the_defended_run(
    open_report: OpenReport, pages: list[Page]
) -> None:
    open_report(
        "--scenario invalid-shares --seed 1 --validators 31 --views 8 "
        "--weaken unverified-interpolation --compare"
    )
    for page, is_side_by_side in zip(pages, (True, False), strict=True):
        weakened, defended = page.locator("article").all()
        latency = "dt:text-is('Latency p50') + dd"
        expect(weakened.locator(".verdict")).to_contain_text("Weakened: broke P4")
        expect(weakened.locator(latency)).to_have_text("no samples")
        expect(weakened.locator(".stall")).to_contain_text("to the end of the run")
        expect(defended.locator(".verdict")).to_contain_text("Defended: no promise broke")
        expect(defended.locator(latency)).to_have_text(re.compile(r"^[1-9].* ms"))
        expect(defended.locator(".attack")).to_contain_text("put random shares in every vote")
        expect(defended.locator("li.held", has_text="P5")).to_contain_text("none counted")
        expect(defended.locator(".blame")).to_contain_text("for invalid-share")
        assert has_color(defended, "invalid")
        tops = {run.evaluate("element => element.offsetTop") for run in (weakened, defended)}
        assert (len(tops) == 1) == is_side_by_side
        check_layout(page, "report-no-sample")


def test_stall_before_stabilization_is_marked_and_explained(
    open_report: OpenReport, pages: list[Page], tmp_path: Path
) -> None:
    (tmp_path / "cut-off.toml").write_text(
        f"name = '{MARKUP}'\nvalidators = 4\nviews = 8\n"
        "faults = [{ kind = 'partition', validators = [0, 1], at_ms = 3500, duration_ms = 9000 }]"
    )
    report = open_report("--scenario cut-off.toml")
    assert report["max_block_gap_ms"] < 9000
    for page in pages:
        expect(page.locator("h1")).to_contain_text(MARKUP)
        stall = page.locator(".stall")
        expect(stall).to_contain_text(re.compile(r"No block became durable for (9|10|11)\.\d\d s"))
        expect(stall).to_contain_text("1 partition fault at validators 0\N{EN DASH}1")
        expect(page.locator(".coverage")).to_contain_text("omit the 15.50 s before stabilization")
        assert has_color(page, "stall")
        check_layout(page, "report-cut-off")


def test_censoring_blocks_differ_from_honest_ones(
    open_report: OpenReport, pages: list[Page]
) -> None:
    report = open_report("--scenario censor-stale --seed 1 --validators 7 --views 30")
    count = report["counters"]["attacks"]["stale-cut"]
    for page in pages:
        expect(page.locator(".attack")).to_contain_text(
            f"stale-cut \N{MULTIPLICATION SIGN} {count}"
        )
        assert has_color(page, "manipulated")
        check_layout(page, "report-censor")
