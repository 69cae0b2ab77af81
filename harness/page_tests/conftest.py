"""Opens each page at laptop and at phone width."""

import os
import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest
from playwright.sync_api import Browser, Page, expect, sync_playwright

# It detects a state that never appears, and is no speed target.
EXPECT_TIMEOUT_MS = 60_000


@pytest.fixture(scope="session")
def binary() -> Path:
    return Path(os.environ["MORROW_BINARY"])


@pytest.fixture(scope="session")
def browser() -> Iterator[Browser]:
    expect.set_options(timeout=EXPECT_TIMEOUT_MS)
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=shutil.which("chromium"))


@pytest.fixture
def pages(browser: Browser) -> Iterator[list[Page]]:
    """Yields a laptop's page and a phone's. A script error in either fails the test."""
    errors: list[str] = []
    with (
        browser.new_page(viewport={"width": 1280, "height": 800}) as laptop,
        browser.new_page(
            viewport={"width": 360, "height": 740}, is_mobile=True, has_touch=True
        ) as phone,
    ):
        for page in (laptop, phone):
            page.on("pageerror", lambda error: errors.append(str(error.stack)))
        yield [laptop, phone]
    assert errors == []
