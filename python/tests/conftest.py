from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest

from devnet import Devnet, start_devnet
from mock_network import MockNetwork


@pytest.fixture
def mock() -> Iterator[MockNetwork]:
    with closing(MockNetwork()) as network:
        yield network


@pytest.fixture
def devnet(tmp_path: Path) -> Iterator[Devnet]:
    with start_devnet(tmp_path / "network", "init") as network:
        yield network
