"""Runs the code of the documentation against real validators."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

from devnet import BINARY, TIMEOUT_S, Devnet

REPOSITORY = Path(__file__).parents[2]


def extract_code(document: str, language: str) -> str:
    text = (REPOSITORY / document).read_text()
    return "\n".join(re.findall(rf"^```{language}\n(.*?)^```", text, re.DOTALL | re.MULTILINE))


def run_document(document: str, directory: Path) -> list[str]:
    command = [sys.executable, "-c", extract_code(document, "python")]
    output = subprocess.check_output(command, cwd=directory, text=True, timeout=TIMEOUT_S)
    return output.splitlines()


def test_guide_runs_twice_and_pays_its_stored_transfer_once(devnet: Devnet) -> None:
    guide, directory = "docs/integrate/python-client.md", devnet.directory.parent
    (keygen,) = re.findall(r"^morrow (keygen .*)", extract_code(guide, "sh"), re.MULTILINE)
    subprocess.run([BINARY, *keygen.split()], cwd=directory, check=True)
    first, second = run_document(guide, directory), run_document(guide, directory)
    assert re.fullmatch(r"\d+ 1\n1 \S+ 1250\nAcknowledged", "\n".join(first))
    assert second == first


@pytest.mark.usefixtures("devnet")
def test_readme_pays(tmp_path: Path) -> None:
    assert run_document("python/README.md", tmp_path) == ["1"]
