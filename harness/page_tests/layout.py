"""The check that every state of every page must pass."""

import os
from pathlib import Path

from playwright.sync_api import Page

# Markup in a bank's or a scenario's name.
MARKUP = "</script><img src=x onerror=alert(1)>"
LIST_CLIPPED_TEXTS = """width => [...document.body.querySelectorAll('*')]
    .filter(element => element.checkVisibility())
    .filter(element => element.getBoundingClientRect().right > width
        || element.scrollWidth > element.clientWidth + 1)
    .map(element => element.textContent)"""


def check_layout(page: Page, state: str) -> None:
    """Fails on clipped text or injected markup. Saves a picture in MORROW_SCREENSHOTS, if set."""
    assert page.viewport_size
    width = page.viewport_size["width"]
    if directory := os.environ.get("MORROW_SCREENSHOTS"):
        page.screenshot(path=Path(directory) / f"{state}-{width}.png", full_page=True)
    clipped_texts = page.evaluate(LIST_CLIPPED_TEXTS, width)
    assert not clipped_texts, f"{state} is clipped at width={width}: {clipped_texts}"
    assert page.locator("img").count() == 0, f"{state} interprets text as markup"
