# A client's guaranteed connections rounded to zero

A model that tested limits and access control found it in release 0.3.0. With 150 clients and 512 open files, one client took all
168 connections.

## Cause

The start required 32 descriptors for clients, however many were listed.

## Fix and options

The start, `--check` and a reload that adds clients require 4 for each, which guarantees 2. The shares are divided again when
members join. Rounding up would promise descriptors that storage and peers need.

An observer does not have this check yet.

## Cost

A validator with many clients and a low limit refuses to start, and names the limit that it needs.

## Test

`accepted_limit_guarantees_two_connections_to_each_client`.
