# Generated references

## Problem

The pages on commands, attacks and limits were written by hand, and had 3,141, 2,127 and 1,326 words. Nothing compared them with the code.
The command page lacked `confirm-time`, and the attack page 11 of 71 behaviors. A doc comment gave the limit on peers' downloads as half the data budget, where the code and the page had all of it.

## Options

| Option | Result |
|---|---|
| Print every command's `--help` into the page | Not built. It repeats what the binary prints, at several times the page's length. |
| One line for each command and subcommand | An estimated 900 words, before any file format. The page lists the 27 commands, with the names of their subcommands. |
| Every description of `sim list` | An estimated 1,500 words. The page describes the basic behaviors and the faults, and only names the refinements. |
| Parse the limit constants out of the source text | Not built. It would need to evaluate expressions, and a peer's limits come from a function of the network's size. |
| A separate generator program | Not built. It needs a CI step of its own, and the constants would have to be public. |
| **Unit tests that render the pages, and compare them with `expect-test`** | Chosen. `UPDATE_EXPECT=1` rewrites them. The pages have 960, 1,044 and 771 words. |

The command and attack pages keep their prose in Markdown, and the test replaces only the marked sections. Almost every sentence of the limits page has a number, so its test renders the whole page.
The JSON fields and the rules for files moved to `--help`.

## What can still become outdated

A new setting in `[limits]` does not compile without a row, but nothing notices a new constant. The disk defaults, the fractions of the data budget and the lane's queue are text.
The seeds of the naive designs are written twice, in the page's test and in the simulator's `weakenings.rs`.
