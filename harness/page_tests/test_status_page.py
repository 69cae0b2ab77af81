"""The status page of validator 0, while real validators fail."""

import copy
import json
import random
import re
import shutil
import signal
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest
from layout import MARKUP, check_layout
from playwright.sync_api import Locator, Page, expect

from fault_harness.environment_faults import blackhole_connections, install_proxy
from fault_harness.processes import Processes, create_network

NAMES = [
    *("Alder Bank", "Birch Savings", "Cedar Trust", "Dogwood Credit"),
    *("Elm Mutual", "Fir National", "Ginkgo Bank"),
]
LOAD_RATE = 200
# Records every text of an element, so that a wrong one cannot pass between two assertions.
RECORD_TEXTS = """element => {
    window.recordedTexts = [];
    new MutationObserver(() => recordedTexts.push(element.textContent))
        .observe(element, {subtree: true, childList: true, characterData: true});
}"""


@contextmanager
def install_proxy_in_thread(processes: Processes) -> Iterator[None]:
    """Playwright's event loop occupies the main thread, and the proxy runs one of its own."""
    with ThreadPoolExecutor(1) as executor, ExitStack() as stack:
        executor.submit(lambda: stack.enter_context(install_proxy(processes))).result()
        try:
            yield
        finally:
            executor.submit(stack.close).result()


@contextmanager
def start_network(
    binary: Path,
    directory: Path,
    pages: list[Page],
    names: list[str],
    byzantine: frozenset[int] = frozenset(),
    behavior: str = "invalid-shares",
) -> Iterator[Processes]:
    with (
        create_network(binary, directory, len(names), "--block-interval-ms", "250") as network,
        Processes(network, directory, byzantine=byzantine, behavior=behavior) as processes,
        install_proxy_in_thread(processes),
    ):
        path = network.directory / "genesis.json"
        genesis = json.loads(path.read_text())
        for member, name in zip(genesis["validators"], names, strict=True):
            member["name"] = name
        path.write_text(json.dumps(genesis))
        # The names are part of the network id, to which the initial vote logs are bound.
        for index in network.list_validators():
            shutil.rmtree(processes.get_data_directory(index))
        command = [binary, "recover", "rehearse", "--directory", network.directory]
        subprocess.run(list(map(str, command)), check=True, stdout=subprocess.DEVNULL)
        processes.start_validators(network.list_validators())
        network.wait_until_recovered(network.list_validators(byzantine))
        connection = network.create_http_connection(0)
        for page in pages:
            page.goto(f"http://{connection.host}:{connection.port}/")
        yield processes


@pytest.fixture
def processes(binary: Path, tmp_path: Path, pages: list[Page]) -> Iterator[Processes]:
    with start_network(binary, tmp_path, pages, NAMES) as processes:
        expect_state(pages, "no-sample", "The network tolerates 2 more failures", "None", [])
        yield processes


@contextmanager
def run_load(processes: Processes) -> Iterator[None]:
    network = processes.network
    command = [str(network.binary), "bench", "load", "--directory", str(network.directory)]
    flags = ["--rate", str(LOAD_RATE), "--duration", "600", "--busiest-validator", "0"]
    with subprocess.Popen([*command, *flags]) as load:
        try:
            yield
        finally:
            load.kill()


def find_figure(page: Page, label: str) -> Locator:
    return page.locator(f"dt:text-is('{label}') + dd")


def expect_state(
    pages: list[Page], state: str, headline: str, scope: str, called_names: list[str]
) -> None:
    for page in pages:
        expect(page.locator("#headline")).to_have_text(headline)
        expect(find_figure(page, "Problem")).to_have_text(scope)
        for name in called_names:
            expect(page.locator("#calls")).to_contain_text(name)
        expect(page.locator("#calls bdi")).to_have_count(len(called_names))
        check_layout(page, f"status-{state}")


def test_idle_network_has_no_samples_and_a_refresh_keeps_the_selection(
    processes: Processes, pages: list[Page]
) -> None:
    for page in pages:
        expect(find_figure(page, "Receipt latency p50")).to_have_text("no samples")
        expect(find_figure(page, "Receipt latency p99")).to_have_text("no samples")
        expect(find_figure(page, "Mode")).to_have_text(
            re.compile("normal|short-interval|overloaded")
        )
        page.locator("#title").select_text()
        height = find_figure(page, "Durable height")
        expect(height).not_to_have_text(height.inner_text())
        assert page.evaluate("getSelection().toString()") == NAMES[0]


def test_silent_validators_lower_the_margin_until_the_network_stalls(
    processes: Processes, pages: list[Page], tmp_path: Path
) -> None:
    attacker = Processes(processes.network, tmp_path, byzantine=frozenset({5}), behavior="silent")
    with run_load(processes), attacker:
        processes.kill_validators([6])
        expect(find_figure(pages[0], "Transfers per second")).not_to_have_text("no samples")
        for page in pages:
            expect(page.locator("tr", has_text=NAMES[6])).to_contain_text("skipped")
            expect(find_figure(page, "Skipped proposers")).not_to_have_text("0")
        headline = "The network tolerates 1 more failure"
        expect_state(pages, "degraded", headline, "At other banks", NAMES[6:])

        processes.kill_validators([5])
        attacker.start_validators([5])
        for page in pages:
            expect(page.locator("#calls li", has_text=NAMES[5])).to_contain_text("silent")
        headline = "One more failure would stop the network"
        expect_state(pages, "no-margin", headline, "At other banks", NAMES[5:])
        expect(pages[0].locator("#banner")).to_have_class("bad")

        processes.signal_validators([4], signal.SIGSTOP)
        expect_state(pages, "stalled", "The network has stalled", "Network-wide", NAMES[4:])
        expect(pages[0].locator("#advice")).to_contain_text("4 of 5 required votes")


def test_cut_off_validator_blames_no_bank(processes: Processes, pages: list[Page]) -> None:
    with blackhole_connections(processes, [0], random.Random()):
        expect_state(pages, "cut-off", "This validator appears to be cut off", "Probably local", [])
        for page in pages:
            expect(find_figure(page, "Further failures tolerated")).to_have_text("Unknown")


def test_stale_data_has_an_age_and_a_restart_inflates_no_rate(
    processes: Processes, pages: list[Page]
) -> None:
    rate = find_figure(pages[0], "Transfers per second")
    with run_load(processes):
        expect(rate).to_have_text(re.compile(r"^[1-9]\d\d$"))
        expect(find_figure(pages[0], "Receipt latency p50")).to_have_text(re.compile(r"\d"))
        for label in ("Timer lateness p99", "Steal time"):
            expect(find_figure(pages[0], label)).to_have_text(re.compile(r"\d"))
        completions = pages[0].locator("td[data-label='Completes quorum']", has_text="%")
        expect(completions.first).to_have_text(re.compile(r"^\d+%$"))
        expect_state(pages, "healthy", "The network tolerates 2 more failures", "None", [])

        processes.kill_validators([0])
        for page in pages:
            expect(page.locator("#headline")).to_have_text("This validator does not answer")
            expect(page.locator("#advice")).to_contain_text(re.compile(r"is \d\d\.\d s old"))
            expect(page.locator("#summary")).to_be_hidden()
            check_layout(page, "status-stale")

    # The load has ended, so only the blocks that the validator missed could yield a high rate.
    peers = range(1, len(NAMES))
    processes.signal_validators(peers, signal.SIGSTOP)
    processes.start_validators([0])
    expect_state(pages, "starting", "This validator is starting", "Local", [])
    rate.evaluate(RECORD_TEXTS)
    processes.signal_validators(peers, signal.SIGCONT)
    expect(pages[0].locator("#headline")).to_have_text("The network tolerates 2 more failures")
    expect(rate).not_to_have_text("no samples")
    texts = pages[0].evaluate("recordedTexts")
    assert max(int(text.replace(",", "")) for text in texts if text != "no samples") < LOAD_RATE


def test_stall_counts_no_invalid_vote_and_names_the_offender_as_text(
    binary: Path, tmp_path: Path, pages: list[Page]
) -> None:
    names = [*NAMES[:6], MARKUP + "W" * 100]
    with start_network(binary, tmp_path, pages, names, frozenset({5, 6})) as processes:
        offense = "sent a vote with an invalid share"
        expect(pages[0].locator("#calls")).to_contain_text(offense)
        processes.kill_validators([3, 4])
        expect_state(pages, "offender", "The network has stalled", "Network-wide", names[3:])
        for page in pages:
            expect(page.locator("#advice")).to_contain_text("3 of 5 required votes")
            expect(page.locator("#calls").get_by_text(offense)).to_be_in_viewport(ratio=1)


def test_equivocators_use_up_the_margin(binary: Path, tmp_path: Path, pages: list[Page]) -> None:
    with start_network(binary, tmp_path, pages, NAMES, frozenset({5, 6}), "equivocate"):
        headline = "The network tolerates no further fault"
        expect_state(pages, "equivocators", headline, "At other banks", NAMES[5:])
        expect(pages[0].locator("#banner")).to_have_class("bad")


def test_joiner_and_departed_member_blame_no_network(
    binary: Path, tmp_path: Path, pages: list[Page]
) -> None:
    names = [f"bank-{index}" for index in range(5)]
    with start_network(binary, tmp_path, pages, names) as processes:
        flags = ["--directory", str(processes.network.directory), "--remove", "0"]
        subprocess.run([binary, "reconfigure", "rehearse", *flags], check=True)
        expect_state(pages, "departed", "This validator has left the network", "None", [])
        expect(find_figure(pages[0], "View")).to_have_text(re.compile(r"^\d{1,3}$"))
        expect(find_figure(pages[0], "Skipped proposers")).to_have_text("0")
        check_other_followers(pages)


def check_other_followers(pages: list[Page]) -> None:
    """Every follower's report has the shape of the current one, and differs in the reason."""
    report = pages[0].evaluate("fetch('status.json').then((response) => response.json())")
    for member in report["members"]:
        member["is_connected"] = True
    for page in pages:
        page.route("**/status.json", lambda route: route.fulfill(json=report))
    for participation, headline, scope in [
        ("joiner", "This validator is waiting to join", "None"),
        ("missing-share", "This validator lacks its share", "Local"),
        ("unsupported-protocol", "This validator needs an upgrade", "Local"),
        ("below-min-epoch", "This validator is waiting for a later epoch", "None"),
    ]:
        report["status"]["participation"] = participation
        expect_state(pages, participation, headline, scope, [])
    for member in report["members"]:
        member["is_connected"] = False
    report["status"]["participation"] = "joiner"
    report["status"]["packages"] = [{"activation_ms": 0, "unprepared": [1], "skipped": []}]
    report["unready_reason"] = "the validator is catching up"
    expect_state(pages, "isolated", "This validator is waiting to join", "No peer is connected", [])
    expect(pages[0].locator("#notices")).to_contain_text("not yet seen the preparation of: 1")


def test_page_needs_no_recent_browser(processes: Processes, pages: list[Page]) -> None:
    pages[0].add_init_script("delete Map.groupBy; delete Array.prototype.toSorted")
    pages[0].reload()
    expect(pages[0].locator("#validators")).to_contain_text(NAMES[6])


def test_failed_majority_is_not_blamed_on_this_machine(
    processes: Processes, pages: list[Page]
) -> None:
    processes.kill_validators([3, 4, 5, 6])
    expect(pages[0].locator("tr", has_text="disconnected")).to_have_count(4)
    expect(pages[0].locator("#headline")).not_to_have_text("This validator is starting")
    assert find_figure(pages[0], "Problem").inner_text() == "Network-wide or a partition"


def test_lost_quorum_is_shown_before_the_stall(processes: Processes, pages: list[Page]) -> None:
    headline = pages[0].evaluate("""async () => {
        const report = await (await fetch("/status.json")).json();
        Object.assign(report, {uptime_ms: 60000, unready_reason: null, stall: null});
        report.members.slice(4).forEach((member) => member.is_connected = false);
        return diagnoseMargin(report, listValidators(report)).headline;
    }""")
    assert headline == "Fewer than a quorum of validators are reachable"


def test_restored_network_is_not_shown_as_cut_off(processes: Processes, pages: list[Page]) -> None:
    state = pages[0].evaluate("""async () => {
        const report = await (await fetch("/status.json")).json();
        Object.assign(report, {uptime_ms: 60000, unready_reason: "no votes", stall: {}});
        Object.assign(report.status, {needs_generation: true, participation: "member"});
        report.has_local_fault = false;
        report.members.forEach((member) => member.cannot_vote = true);
        for (const peer of Object.values(report.status.peers)) {
            if (peer) Object.assign(peer, {has_voted: false, has_stored: false});
        }
        return diagnoseReport(report, listValidators(report)).state;
    }""")
    assert state == "needs-generation"


def test_known_causes_name_their_banks(processes: Processes, pages: list[Page]) -> None:
    """Each report is the healthy one, with the fields that the cause changes."""
    healthy = pages[0].evaluate("fetch('status.json').then((response) => response.json())")
    report = copy.deepcopy(healthy)
    for page in pages:
        page.route("**/status.json", lambda route: route.fulfill(json=report))

    def reset_report(**fields: object) -> None:
        report.update(copy.deepcopy(healthy), uptime_ms=60_000, **fields)

    reset_report(unready_reason="start a new generation with `morrow recover`")
    report["status"].update(needs_generation=True, is_network_height_known=False)
    for member in report["members"][4:]:
        member["cannot_vote"] = True
    expect_state(pages, "no-votes", "Too few validators can vote", "Network-wide", NAMES[4:])
    expect(pages[0].locator("#advice")).to_contain_text("morrow recover")

    reset_report(unready_reason="full disks: [4, 5, 6]", lacks_batch_storage=True)
    for member in report["members"][4:]:
        member["is_disk_full"] = True
    headline = "Full disks have stopped new transfers"
    expect_state(pages, "full-disks", headline, "Network-wide", NAMES[4:])

    reset_report(broken_links=[[0, 2], [3, 4], [3, 5]], in_service_count=5)
    report["members"][2]["relay"] = 1
    headline = "One more failure would stop the network"
    expect_state(pages, "broken-links", headline, "Between banks", NAMES[2:4])
    expect(pages[0].locator("tr", has_text=NAMES[2])).to_contain_text("through a relay")
