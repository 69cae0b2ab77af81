# A second `devnet` reported the first as its own

A model that tried public bug reports of other systems found it in release 0.3.0. It printed that the network was ready and then
exited. In the same directory, it also overwrote each `validator.pid`.

## Cause

It accepted any ready status on its ports, and wrote the files before its children had started.

## Fix and options

`devnet` and `demo` bind each API port once before they start any child, and name a conflict. They also compare the network id,
for two that start at the same moment.

## Cost

None.

## Test

`second_devnet_names_the_port_conflict_and_keeps_the_process_ids`.
