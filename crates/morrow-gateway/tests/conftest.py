from collections.abc import Iterator

import pytest
from gateway_pair import GatewayPair, create_gateway_pair

from devnet import Devnet, start_devnet


@pytest.fixture(scope="module")
def devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    with start_devnet(tmp_path_factory.mktemp("network"), "init") as network:
        yield network


@pytest.fixture
def gateways(devnet: Devnet) -> Iterator[GatewayPair]:
    with create_gateway_pair(devnet) as pair:
        yield pair
