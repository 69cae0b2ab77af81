"""The host list: one `NAME SITE ROLE` line per machine."""

from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from .errors import BenchmarkError


@dataclass(frozen=True)
class Host:
    name: str
    site: str
    role: str
    # Among the hosts with the same role. For a validator, it is the index in genesis.
    index: int


@dataclass(frozen=True)
class HostList:
    hosts: list[Host]

    @property
    def validators(self) -> list[Host]:
        return [host for host in self.hosts if host.role == "validator"]

    @property
    def generators(self) -> list[Host]:
        return [host for host in self.hosts if host.role == "generator"]

    def list_indexes(self, role: str, site: str) -> list[int]:
        return [host.index for host in self.hosts if (host.role, host.site) == (role, site)]


def read_hosts(path: Path) -> HostList:
    hosts: list[Host] = []
    for number, line in enumerate(path.read_text(encoding="utf-8-sig").splitlines(), 1):
        match line.partition("#")[0].lower().split():
            case []:
                continue
            case [name, site, "validator" | "generator" as role]:
                hosts.append(Host(name, site, role, sum(host.role == role for host in hosts)))
            case _:
                raise BenchmarkError(
                    f"{path}, line {number}: expected NAME SITE validator|generator"
                )
    host_list = HostList(hosts)
    # `bench load` splits the traffic by site and then by shard, with one shard count for all sites.
    counts = Counter(host.site for host in host_list.generators)
    sites = {host.site for host in host_list.validators}
    if counts.keys() != sites or len(set(counts.values())) != 1:
        raise BenchmarkError(
            f"{path}: the generator counts by site are {dict(counts)}, expected the same positive "
            f"count in each site with validators: {sorted(sites)}"
        )
    return host_list
