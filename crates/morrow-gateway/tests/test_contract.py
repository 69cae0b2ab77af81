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
@schema.exclude(path="/v1/blocks").parametrize()
def test_operation_conforms_to_the_description(case: schemathesis.Case[Any]) -> None:
    case.call_and_validate(headers=HEADERS, timeout=60)


def test_example_payment_and_its_block_conform_to_the_description() -> None:
    path = "/v1/payments/{reference}"
    content = schema.raw_schema["paths"][path]["put"]["requestBody"]["content"]
    example = content["application/json"]["example"]
    case = schema[path]["PUT"].Case(path_parameters={"reference": "streamed"}, body=example)
    height = case.call_and_validate(headers=HEADERS, timeout=60).json()["header"]["height"]
    query = {"from_height": 1, "to_height": height}
    response = requests.get(f"{URL}/v1/blocks", query, headers=HEADERS, timeout=60)
    content = schema.raw_schema["paths"]["/v1/blocks"]["get"]["responses"]["200"]["content"]
    line_schema = content[response.headers["Content-Type"]]["schema"]
    validator = jsonschema_rs.validator_for({**schema.raw_schema, **line_schema})
    blocks = [json.loads(line) for line in response.text.splitlines()]
    for block in blocks:
        validator.validate(block)
    assert any(example.items() <= transfer.items() for transfer in blocks[-1]["transfers"])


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
    assert run_example(message_path).stdout == first.stdout
    Path("receipt.json").write_text(first.stdout)
    arguments = ["verify", "receipt.json", "--genesis", "network/genesis.json", "--json"]
    paid = json.loads(subprocess.check_output([os.environ["MORROW_BINARY"], *arguments]))
    memo = f"pacs.008 sha256:{hashlib.sha256(message_path.read_bytes()).hexdigest()}"
    assert (paid["receiver"], paid["amount"], paid["currency"]) == (RECEIVER, 125075, "EUR")
    assert bytes.fromhex(paid["memo"]).decode() == memo

    changed_path = Path("changed.xml")
    changed_path.write_text(message_path.read_text().replace("Example Seller", "Other Seller"))
    assert "status 409" in run_example(changed_path).stderr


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
