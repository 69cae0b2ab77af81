"""A genesis with a data budget and lane weights, as `morrow init` writes it."""

import json
from pathlib import Path

import pytest

from devnet import run_morrow
from morrow_client import FormatError, Network


def test_genesis_with_lane_settings_has_the_id_that_init_prints(tmp_path: Path) -> None:
    flags = ["--data-budget", "7000000", "--lane-weight", "1=20"]
    output = run_morrow("init", "--directory", tmp_path, *flags)
    assert Network.load(tmp_path / "genesis.json").id.hex() in output
    genesis = json.loads((tmp_path / "genesis.json").read_text())
    assert genesis["lanes"] == {"data_budget_bytes_per_second": 7000000, "weights": [1, 20, 1, 1]}
    with pytest.raises(FormatError, match="format_version is 1, expected 2"):
        Network.parse(json.dumps(genesis | {"format_version": 1}))
