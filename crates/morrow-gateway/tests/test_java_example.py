"""Runs examples/java/PayMessage.java through two real gateways."""

import hashlib
import json
import re
import signal
import subprocess
import time
import uuid
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta, timezone
from pathlib import Path
from xml.etree import ElementTree

import pytest
import requests
from gateway_pair import GatewayPair, create_gateway_pair

from devnet import Devnet, run_morrow, start_devnet, wait_until
from morrow_client import parse_address

EXAMPLE_DIRECTORY = Path(__file__).parents[3] / "examples/java"
PACS_008 = (EXAMPLE_DIRECTORY / "pacs.008.xml").read_text()
PACS_009 = (EXAMPLE_DIRECTORY / "pacs.009.xml").read_text()
UETR = "3f2b8c1e-5d47-4a09-b6e3-71c9d0a4f582"
RECEIVER, OTHER_RECEIVER = "ab" * 32, "cd" * 32


class Hub:
    def __init__(self, gateways: GatewayPair, class_directory: Path) -> None:
        self.gateways = gateways
        self.class_directory = class_directory
        self.urls = [f"http://{address}" for address in gateways.addresses]
        self.options: list[str] = []
        # It is about noon there, so no date changes during a test.
        self.zone = timezone(timedelta(hours=12 - datetime.now(UTC).hour))
        self.report_path = gateways.directory / "report.xml"
        rows = f"\ufeffBIC,address\r\nbbbbfrp0xxx,{RECEIVER}\r\n\r\nCCCCITM0;{OTHER_RECEIVER}"
        (gateways.directory / "banks.csv").write_text(rows)

    def pay_message(self, text: str, banks: str = "banks.csv") -> subprocess.CompletedProcess[str]:
        directory = self.gateways.directory
        (directory / "message.xml").write_text(text)
        command = ["java", f"-Duser.timezone=GMT{datetime.now(self.zone):%z}"]
        command += ["-cp", str(self.class_directory), "PayMessage", ",".join(self.urls)]
        command += ["token", banks, "message.xml", self.report_path.name, *self.options]
        return subprocess.run(command, cwd=directory, capture_output=True, text=True, timeout=120)

    def read_report(self, name: str) -> list[str | None]:
        return [it.text for it in ElementTree.parse(self.report_path).findall(f".//{{*}}{name}")]


@pytest.fixture(scope="module")
def short_slot_devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    """A rejection waits for the end of a slot, which takes at most 40 s on this network."""
    directory = tmp_path_factory.mktemp("short-slots")
    with start_devnet(directory, "init", "--transfer-lifetime-ms=10000") as network:
        yield network


@pytest.fixture(scope="module")
def class_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory, source = tmp_path_factory.mktemp("classes"), EXAMPLE_DIRECTORY / "PayMessage.java"
    subprocess.check_call(["javac", "-Xlint:all", "-Werror", "-d", directory, source])
    return directory


@pytest.fixture
def hub(gateways: GatewayPair, class_directory: Path) -> Hub:
    for index in range(2):
        gateways.start_gateway(index, "--max-amount=EUR=10000.00")
    return Hub(gateways, class_directory)


def create_message(amounts: Iterable[int]) -> str:
    """Returns a pacs.008 with one new transaction for each amount, in euros."""
    head, transaction, tail = re.split("(?s)(<CdtTrfTxInf>.*</CdtTrfTxInf>)", PACS_008)
    transactions = [
        transaction.replace("1250.75", str(amount)).replace(UETR, str(uuid.uuid4()))
        for amount in amounts
    ]
    head = head.replace("<NbOfTxs>1", f"<NbOfTxs>{len(transactions)}")
    return head + "".join(transactions) + tail


def add_deadline(time: datetime, message: str = PACS_008) -> str:
    fields = f"<IntrBkSttlmDt>{time.date()}</IntrBkSttlmDt>"
    fields += f"<SttlmTmReq><RjctTm>{time.timetz()}</RjctTm></SttlmTmReq>"
    return message.replace("<ChrgBr>", fields + "<ChrgBr>")


def test_large_message_is_parsed_in_linear_time(hub: Hub) -> None:
    """A search for GrpHdr in each transaction took over ten minutes."""
    message = create_message([1] * 60_000).replace("<NbOfTxs>60000", "<NbOfTxs>1")
    assert "there are 60000 CdtTrfTxInf" in hub.pay_message(message).stderr


def test_message_is_paid_once_with_its_digest(hub: Hub) -> None:
    first = hub.pay_message(PACS_008, RECEIVER)
    assert first.returncode == 0, first.stderr
    assert hub.read_report("OrgnlUETR") + hub.read_report("TxSts") == [UETR, "ACSC"]
    for old, new in [
        ("EXAMPLE-0001", "EXAMPLE-0002"),
        ("01-08T", "01-09T"),
        ("><", ">\r\n<"),
        (UETR, UETR.upper()),
    ]:
        assert old in PACS_008
        assert hub.pay_message(PACS_008.replace(old, new)).stdout == first.stdout
    path = hub.gateways.directory / "receipt.json"
    path.write_text(first.stdout)
    genesis_path = hub.gateways.devnet.directory / "genesis.json"
    paid = json.loads(run_morrow("verify", path, "--genesis", genesis_path, "--json"))
    stable_fields = (
        f"{UETR}\nEndToEndId=invoice-17\nDbtr/Nm=Example Buyer\n"
        "DbtrAgt/FinInstnId/BICFI=AAAADEF0\nCdtrAgt/FinInstnId/BICFI=BBBBFRP0\n"
        "Cdtr/Nm=Example Seller\n"
    )
    memo = f"pacs.008 sha256:{hashlib.sha256(stable_fields.encode()).hexdigest()}"
    assert (paid["receiver"], paid["amount"], paid["currency"]) == (RECEIVER, 125075, "EUR")
    assert bytes.fromhex(paid["memo"]).decode() == memo

    conflict = hub.pay_message(PACS_008.replace("Example Seller", "Other Seller"))
    assert conflict.returncode == 1
    assert hub.read_report("TxSts") + hub.read_report("Prtry") == ["PDNG", "conflict"]
    assert json.loads(first.stdout)["certificate"] in conflict.stderr
    assert len(hub.gateways.read_transfers()) == 1


def test_receiver_is_the_next_agent_of_either_message_type(hub: Hub) -> None:
    assert hub.pay_message(PACS_009.replace("funding-4", "a&lt;b")).returncode == 0
    assert hub.read_report("OrgnlMsgNmId") == ["pacs.009.001.08"]
    assert hub.read_report("OrgnlEndToEndId") == ["a<b"]
    agent = "<InstdAgt><FinInstnId><BICFI>CCCCITM0XXX</BICFI></FinInstnId></InstdAgt><Dbtr>"
    message = create_message([1, 2]).replace("<Dbtr>", agent, 1)
    assert "several banks" in hub.pay_message(message, RECEIVER).stderr
    assert hub.pay_message(message).returncode == 0
    receivers = {it["amount"]: it["receiver"] for it in hub.gateways.read_transfers()}
    assert receivers == {500_000: OTHER_RECEIVER, 100: OTHER_RECEIVER, 200: RECEIVER}


def test_invalid_message_pays_none_of_its_transactions(hub: Hub) -> None:
    message = create_message([1, 777])
    first_uetr, second_uetr = re.findall("<UETR>(.*)<", message)
    total = '<TtlIntrBkSttlmAmt Ccy="EUR">1</TtlIntrBkSttlmAmt><SttlmInf>'
    for old, new, expected in [
        ("pacs.008", "pacs.003", "pacs.008"),
        ("FIToFICstmrCdtTrf", "FIToFICstmrDrctDbt", "FIToFICstmrCdtTrf"),
        ("CdtTrfTxInf", "DrctDbtTxInf", "CdtTrfTxInf"),
        ("<SttlmInf>", total, "differs from the sum 778"),
        ("<SttlmInf>", "<CtrlSum>777</CtrlSum><SttlmInf>", "CtrlSum differs from the sum 778"),
        ("<SttlmInf>", total.replace('EUR">1', 'USD">778'), "has the currency USD"),
        (">777<", ">7.777<", "not in minor units"),
        (">777<", ">-777<", "not an amount"),
        (second_uetr, first_uetr, "occurs twice"),
        (second_uetr, second_uetr[:-1], "not a UUID"),
        ("BBBBFRP0", "DDDDFRP0", "lacks the BIC"),
    ]:
        result = hub.pay_message(message.replace(old, new))
        assert result.returncode == 1
        assert expected in result.stderr
    assert not hub.report_path.exists()
    assert hub.gateways.read_transfers() == []


def test_agents_without_a_bic_are_several_banks(hub: Hub) -> None:
    message = create_message([1, 2])
    for member_id in ("1001", "1002"):
        agent = f"<ClrSysMmbId><MmbId>{member_id}</MmbId></ClrSysMmbId>"
        message = message.replace("<BICFI>BBBBFRP0</BICFI>", agent, 1)
    assert "several banks" in hub.pay_message(message, RECEIVER).stderr
    assert hub.gateways.read_transfers() == []
    assert hub.pay_message(message.replace(">1002<", ">1001<"), RECEIVER).returncode == 0


def test_quoted_message_is_not_paid_but_one_in_an_envelope_is(hub: Hub) -> None:
    document = PACS_008.partition("?>")[2]
    cancellation = (
        '<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.056.001.08"><FIToFIPmtCxlReq>'
        f"<SplmtryData><Envlp>{document}</Envlp></SplmtryData></FIToFIPmtCxlReq></Document>"
    )
    namespace = "urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10"
    rejection = f'<Document xmlns="{namespace}"/>'
    header = "<AppHdr><MsgDefIdr>{}</MsgDefIdr></AppHdr>"
    for message in [
        cancellation,
        f"<Envelope>{rejection}<Original>{document}</Original></Envelope>",
        f"<Envelope>{header.format('admi.002.001.01')}<Original>{document}</Original></Envelope>",
        f"<Envelope><AppHdr><MsgName>camt.056.001.08</MsgName></AppHdr>{document}</Envelope>",
        f'<FIToFIPmtStsRpt xmlns="{namespace}">{document}</FIToFIPmtStsRpt>',
    ]:
        assert "only quoted" in hub.pay_message(message).stderr
    assert hub.gateways.read_transfers() == []
    for prefix in ["<AppHdr/>", header.format("pacs.008.001.08")]:
        assert hub.pay_message(f"<Envelope>{prefix}{document}</Envelope>").returncode == 0
    end = "</FIToFICstmrCdtTrf>"
    data = f"<SplmtryData><Envlp>{header.format('pain.001.001.09')}</Envlp></SplmtryData>"
    assert hub.pay_message(document.replace(end, data + end)).returncode == 0


def test_transaction_that_is_not_due_or_has_a_cover_is_not_paid(hub: Hub) -> None:
    def add_terms(time: datetime, request: str = "") -> str:
        fields = f"<IntrBkSttlmDt>{time.date()}</IntrBkSttlmDt><SttlmTmReq>{request}</SttlmTmReq>"
        return PACS_008.replace("<ChrgBr>", fields + "<ChrgBr>")

    later = datetime.now(hub.zone) + timedelta(minutes=10)
    for message, expected in [
        (add_terms(later + timedelta(days=1)), "IntrBkSttlmDt"),
        (add_terms(later, f"<FrTm>{later.timetz()}</FrTm>"), "FrTm"),
        (PACS_008.replace("CLRG", "COVE"), "COVE"),
    ]:
        assert expected in hub.pay_message(message).stderr
    hub.zone = timezone(timedelta(hours=-12))
    easternmost_time = datetime.now(timezone(timedelta(hours=14)))
    assert "IntrBkSttlmDt" in hub.pay_message(add_terms(easternmost_time)).stderr
    assert hub.gateways.read_transfers() == []


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_failover_with_transfers_in_flight_pays_each_once(hub: Hub, fault: signal.Signals) -> None:
    def has_pending_transfers() -> bool:
        ports = (hub.gateways.devnet.base_port + 3 * index + 2 for index in range(4))
        pages = (requests.get(f"http://127.0.0.1:{it}/metrics", timeout=60).text for it in ports)
        return any(re.search("\nmorrow_pending_transfers [1-9]", page) for page in pages)

    with ThreadPoolExecutor() as executor:
        future = executor.submit(hub.pay_message, create_message(range(1, 10_001)))
        wait_until("the first gateway has sent transfers", has_pending_transfers)
        hub.gateways.processes[0].send_signal(fault)
        result = future.result()
    assert result.returncode == 0, result.stderr
    assert hub.urls[0] in result.stderr
    transfers = sorted(hub.gateways.read_transfers(), key=lambda it: it["amount"])
    assert [it["amount"] for it in transfers] == list(range(100, 1_000_001, 100))
    assert hub.read_report("ClrSysRef") == [str(it["sequence"]) for it in transfers]


def test_refusal_is_a_rejection_only_if_every_gateway_lacks_the_payment_after_the_slot(
    short_slot_devnet: Devnet, class_directory: Path
) -> None:
    with create_gateway_pair(short_slot_devnet) as gateways:
        for index in range(2):
            gateways.start_gateway(index, "--max-amount=EUR=10000.00")
        hub, message = Hub(gateways, class_directory), create_message([1, 10_001])
        now = datetime.now(hub.zone).replace(microsecond=0)
        # A higher limit would still pay these.
        for open_message in (message, add_deadline(now + timedelta(hours=1), message)):
            assert hub.pay_message(open_message).returncode == 1
            assert hub.read_report("TxSts") == ["ACSC", "PDNG"]
        message = add_deadline(now, message)
        headers = {"Authorization": f"Bearer {gateways.token}"}
        lookup = requests.post(
            f"{hub.urls[0]}/v1/lookups", json={"reference": "a"}, headers=headers, timeout=60
        )
        assert hub.pay_message(message).returncode == 1
        assert hub.read_report("TxSts") == ["ACSC", "RJCT"]
        assert time.time() * 1000 >= lookup.json()["slot_end_ms"]
        gateways.kill_gateway(1)
        assert hub.pay_message(message).returncode == 1
        assert hub.read_report("TxSts") == ["ACSC", "PDNG"]


def test_options_name_the_account_and_creation_time(
    short_slot_devnet: Devnet, class_directory: Path
) -> None:
    with create_gateway_pair(short_slot_devnet, "--accounts") as gateways:
        for index in range(2):
            gateways.start_gateway(index, "--max-amount=EUR=10000.00", "--reference-window=24h")
        hub, message = Hub(gateways, class_directory), create_message([1, 10_001])
        account, now = 'a"\\1', datetime.now(UTC)
        for options, expected in [
            ([f"--created-at={now.isoformat()}"], "needs an account"),
            ([f"--account={account}"], "created_at is required"),
            (["--acount=a"], "is not --account=NAME"),
            (["--account=a", "--account=b"], "occurs twice"),
        ]:
            hub.options = options
            assert expected in hub.pay_message(message).stderr
        hub.options = [f"--account={account}", f"--created-at={now.isoformat()}"]
        receipt = json.loads(hub.pay_message(message).stdout)
        hub.pay_message(add_deadline(now.astimezone(hub.zone).replace(microsecond=0), message))
        # RJCT needs a lookup with both fields.
        assert hub.read_report("TxSts") == ["ACSC", "RJCT"]
        address = run_morrow("address", "--key", gateways.key_path, "--account", account)
        assert receipt["transfer"]["sender"] == parse_address(address.strip()).hex()
        hub.options[1] = f"--created-at={(now - timedelta(days=2)).isoformat()}"
        hub.pay_message(PACS_008)
        assert hub.read_report("TxSts") + hub.read_report("Prtry") == ["PDNG", "conflict"]


def test_end_to_end_id_is_published_as_text(hub: Hub) -> None:
    hub.options, end_to_end_id = ["--publish-end-to-end-ids"], '\\","amount":1,"\u00e4'
    assert "35 printable" in hub.pay_message(PACS_008.replace("invoice-17", "a" * 36)).stderr
    assert hub.pay_message(PACS_008.replace("invoice-17", end_to_end_id)).returncode == 0
    assert [it["end_to_end_id"] for it in hub.gateways.read_transfers()] == [end_to_end_id]


def test_reject_time_is_the_deadline(hub: Hub) -> None:
    now = datetime.now(hub.zone).replace(microsecond=0)
    earlier, later = now - timedelta(minutes=10), now + timedelta(minutes=10)
    assert "with an offset" in hub.pay_message(add_deadline(later.replace(tzinfo=None))).stderr
    assert hub.pay_message(add_deadline(earlier)).returncode == 1
    assert hub.read_report("TxSts") + hub.read_report("Prtry") == ["RJCT", "deadline_passed"]
    assert hub.gateways.read_transfers() == []
    for deadline in (later, earlier):
        assert hub.pay_message(add_deadline(deadline)).returncode == 0
    deadlines_ms = [it["expires_at_ms"] for it in hub.gateways.read_transfers()]
    assert deadlines_ms == [later.timestamp() * 1000]


def test_url_keeps_its_path_and_a_wrong_one_rejects_nothing(hub: Hub) -> None:
    url = hub.urls[0]
    for suffix in ("/bank", "/bank/"):
        hub.urls = [url + suffix]
        assert "unknown_path" in hub.pay_message(PACS_008).stderr
        assert hub.read_report("TxSts") == ["PDNG"]
    command = ["java", "PayMessage.java", url + "/", str(hub.gateways.token_path), RECEIVER]
    receipt = subprocess.check_output([*command, "pacs.008.xml"], cwd=EXAMPLE_DIRECTORY)
    assert json.loads(receipt)["transfer"]["amount"] == 125075
