# `RENT#1` and `RENT#2` were one reference

## How it showed

A model that tested payments and the gateway found it. Three requests got 200 with one receipt.

## Cause

The `http` crate cuts a target at `#` before any handler sees it.

## Fix

The gateway scans the bytes of each connection before the server does. In HTTP/1 it looks for the end of a request line, which no valid JSON contains.
In HTTP/2 it gets each path from the [header filter](header-table-retains-frames.md). Such a request gets 400, which curl confirmed for both versions.

## Options

I first decoded HTTP/2 with the decoder that h2 exports under its feature `unstable`. That feature also adds debug assertions, which panicked the
validators of the tests. The crate `loona-hpack` builds a Huffman table for each string, so a client without a token could waste processor time.
Requiring `reference` in the body would break every existing hub.

## Cost

A second pass over the received bytes, which was not timed, and the dependency `httlib-huffman`. No server can see a fragment that the client removes.

## Test

`unencoded_number_sign_and_wrong_method_pay_nothing`. It fails against the binary of release 0.3.0.
