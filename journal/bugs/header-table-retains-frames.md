# An idle connection held nine times its charge

Found by a model that tested the core and the validator's API. Release 0.3.0 has it too.
A client added 107 paths to the HPACK table of each connection, each in a frame of 16 KiB. With 2,000 connections, memory grew by 4,344 MiB while 624 MiB were charged.

## Cause

h2 0.4.21 decodes a pseudo-header as a slice of its read buffer, and its dynamic table keeps that slice. [Copying the URI](request-uri-retains-frame.md) had freed only the request's slice.

## Fix

Validators, observers and the gateway read HTTP/2 through `HeaderFilter`, as do refused connections. It owns the dynamic table, whose entries are copies, and gives h2 only literals that are never indexed.
The table and the Huffman buffer of h2 therefore stay empty, whatever a client sends. The filter also:

- limits an incomplete header block to 64 KiB (112 KiB in the gateway), where h2 accepted seven frames of up to 128 KiB;
- [removes request trailers](request-trailers-escape-quota.md);
- charges each header block to the task's cooperative budget, because h2 decodes all available requests before the server can refuse one.

The same 2,000 connections now take 177 MiB, and 1,000 refused ones take 25 MiB instead of 500.

The gateway had its own HPACK parser, to find `#` in paths. It now gets the paths from the filter.

## Options

| Option | Why not |
|---|---|
| A table size of 0 | It applies only after the client acknowledges it. |
| Charging the worst case | A small connection would cost over 2 MiB instead of 256 KiB. |
| Refusing padding | Any long header or neighboring frame fills the read buffer as well. |
| A fork of h2 | It would need every later security fix of h2. |

## Cost

One more copy of received bytes, a buffer of 8 KiB for each connection, and the dynamic table. The speed was not measured.
A malformed header block now closes the connection without a GOAWAY frame.

## The table and the Huffman code

They first came from `httlib-hpack` and `httlib-huffman`, which have had no commit since 2021 and ran before authentication. No replacement fitted: h2's module is private, `loona-hpack` builds its
Huffman table for each string, and `shiguredo_http2` is a pre-release that searches 257 codes for each symbol. The filter already had its own parser, so both crates are dropped.
The code is canonical, so its decoder has 20 lines. It is tested against the encoder of Python's `hpack`. Its speed was not measured.

## Tests

`server_gets_neither_table_entries_nor_padding`, `invalid_header_frames_fail_the_read` and `one_poll_reads_a_limited_number_of_requests` in `morrow-service`.
