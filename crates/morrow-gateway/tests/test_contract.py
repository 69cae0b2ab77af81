"""Checks a running gateway against its OpenAPI description.

.ci/check-gateway starts the gateway, and runs this in the directory that holds its token.
"""

import json
import os
from pathlib import Path
from typing import Any

import jsonschema_rs
import requests
import schemathesis

URL = os.environ["GATEWAY_URL"]
HEADERS = {"Authorization": f"Bearer {Path('token').read_text().strip()}"}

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
