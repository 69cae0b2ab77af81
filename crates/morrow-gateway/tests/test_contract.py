"""Checks a running gateway against its OpenAPI description, and runs the Java example through it.

.ci/check-gateway starts the gateway, and runs this in the directory that holds its token.
"""

import hashlib
import json
import os
import subprocess
from pathlib import Path
from typing import Any

import jsonschema_rs
import pytest
import requests
import schemathesis

URL = os.environ["GATEWAY_URL"]
HEADERS = {"Authorization": f"Bearer {Path('token').read_text().strip()}"}
EXAMPLE_DIRECTORY = Path(__file__).parents[3] / "examples/java"
RECEIVER = "ab" * 32

config = schemathesis.Config.from_dict(
    {
        "generation": {"max-examples": 30, "deterministic": True},
        # JSON Schema cannot state a limit in bytes, or which references are placeholders.
        "checks": {"positive_data_acceptance": {"enabled": False}},
    }
)
schema = schemathesis.openapi.from_url(f"{URL}/openapi.json", config=config)


# A generated height may be years away.
@schema.exclude(path_regex="^/v1/block").parametrize()
def test_operation_conforms_to_the_description(case: schemathesis.Case[Any]) -> None:
    case.call_and_validate(headers=HEADERS, timeout=60)


def test_example_payment_and_its_block_conform_to_the_description() -> None:
    path = "/v1/payments"
    content = schema.raw_schema["paths"][path]["post"]["requestBody"]["content"]
    example = content["application/json"]["example"]
    case = schema[path]["POST"].Case(body={**example, "reference": "streamed"})
    height = case.call_and_validate(headers=HEADERS, timeout=60).json()["header"]["height"]
    query = {"from_height": 1, "to_height": height}
    response = requests.get(f"{URL}/v1/blocks", query, headers=HEADERS, timeout=60)
    content = schema.raw_schema["paths"]["/v1/blocks"]["get"]["responses"]["200"]["content"]
    line_schema = content[response.headers["Content-Type"]]["schema"]
    validator = jsonschema_rs.validator_for({**schema.raw_schema, **line_schema})
    blocks = [json.loads(line) for line in response.text.splitlines()]
    for block in blocks:
        validator.validate(block)
    fields = {name: example[name] for name in ("receiver", "amount", "currency")}
    assert any(fields.items() <= transfer.items() for transfer in blocks[-1]["transfers"])
    case = schema["/v1/block-pages"]["GET"].Case(query={"from_height": height})
    assert case.call_and_validate(headers=HEADERS, timeout=60).json()["blocks"][0] == blocks[-1]
    case = schema[path]["POST"].Case(body={**example, "reference": "streamed", "amount": 1})
    assert "receipt" in case.call_and_validate(headers=HEADERS, timeout=60).json()["original"]


@pytest.fixture(scope="module", autouse=True)
def compile_example() -> None:
    source = EXAMPLE_DIRECTORY / "PayMessage.java"
    subprocess.check_call(["javac", "-Xlint:all", "-Werror", "-d", ".", source])


def run_example(message_path: Path, url: str = URL) -> subprocess.CompletedProcess[str]:
    command = ["java", "-cp", ".", "PayMessage", url, "token", RECEIVER, str(message_path)]
    return subprocess.run(command, capture_output=True, text=True, timeout=120)


def test_java_example_pays_a_message_once_with_its_digest() -> None:
    message_path = EXAMPLE_DIRECTORY / "pacs.008.xml"
    first = run_example(message_path)
    assert first.returncode == 0, first.stderr
    resent_path, text = Path("resent.xml"), message_path.read_text()
    for old, new in [("EXAMPLE-0001", "EXAMPLE-0002"), ("01-08T", "01-09T"), ("><", ">\r\n<")]:
        assert old in text
        resent_path.write_text(text.replace(old, new))
        assert run_example(resent_path).stdout == first.stdout
    Path("receipt.json").write_text(first.stdout)
    arguments = ["verify", "receipt.json", "--genesis", "network/genesis.json", "--json"]
    paid = json.loads(subprocess.check_output([os.environ["MORROW_BINARY"], *arguments]))
    stable_fields = (
        b"3f2b8c1e-5d47-4a09-b6e3-71c9d0a4f582\nEndToEndId=invoice-17\nDbtr/Nm=Example Buyer\n"
        b"DbtrAgt/FinInstnId/BICFI=AAAADEF0\nCdtrAgt/FinInstnId/BICFI=BBBBFRP0\n"
        b"Cdtr/Nm=Example Seller\n"
    )
    memo = f"pacs.008 sha256:{hashlib.sha256(stable_fields).hexdigest()}"
    assert (paid["receiver"], paid["amount"], paid["currency"]) == (RECEIVER, 125075, "EUR")
    assert bytes.fromhex(paid["memo"]).decode() == memo

    changed_path = Path("changed.xml")
    changed_path.write_text(message_path.read_text().replace("Example Seller", "Other Seller"))
    error = run_example(changed_path).stderr
    assert "status 409" in error
    assert json.loads(first.stdout)["certificate"] in error


@pytest.mark.parametrize(
    ("old", "new"),
    [
        ("pacs.008", "pacs.003"),
        ("FIToFICstmrCdtTrf", "FIToFICstmrDrctDbt"),
        ("CdtTrfTxInf", "DrctDbtTxInf"),
    ],
)
def test_java_example_refuses_another_message_type(old: str, new: str) -> None:
    message_path = Path("other.xml")
    message_path.write_text((EXAMPLE_DIRECTORY / "pacs.008.xml").read_text().replace(old, new))
    result = run_example(message_path)
    assert result.returncode == 1
    assert old in result.stderr


def test_java_example_keeps_the_path_of_its_url() -> None:
    message_path = EXAMPLE_DIRECTORY / "pacs.008.xml"
    for suffix in ("/bank", "/bank/"):
        assert "unknown_path" in run_example(message_path, URL + suffix).stderr
    assert run_example(message_path, URL + "/").returncode == 0
