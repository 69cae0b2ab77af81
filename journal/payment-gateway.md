# The payment gateway

A payment hub needs "pay this reference once" over HTTP, at 20,000 a second in batches and 5,000 singly, with under 50 ms added at p99.
`Payer` already had the guarantee, but its p99 was about 2 s at those rates, against 1.1 s for a direct client. All figures here are from
four local validators on a shared 32-core machine, whose load average of 35 to 190 hides small differences.

## What a payment waits for

A payment waited for a header from a validator, for the commit of its attempt, for its receipt, and for the commit of that receipt.

| Wait | Decision |
|---|---|
| The header | Removed. One task follows the log and commits each block. Its latest header also proves that no earlier slot is unread. |
| The commit of the receipt | Removed. The job is queued ahead of any later lookup, and after a crash the log supplies the result. |
| The commit of the attempt | Kept, at about 23 ms a commit at 20,000 a second. Derived ids would prevent a second payment without it, but `reconcile --skip-pruned` and the guard across networks rely on the record having each of its own attempts. |

With both removed, p99 was 1.13 to 1.18 s for batches of 100. I did not measure the two separately.

## Wrong guesses

I expected stored receipts to dominate the writes. For 200,000 payments, the process wrote 1.43 GB with them and 1.37 GB without, and p99 was
1,177 against 1,190 ms. The file had 225 against 28 MB. So receipts are stored by default. The writes fit one random index page for each payment,
written to the journal and to the file. The record's thread ran for 7.7 s of those 10, which makes it the limit. Over 75 s and 1.5 million rows, p99
rose to 1.93 s. An index that is merged in sorted runs should remove most of those writes. It is not built.

One run of single payments had a p99 of 7.9 s. I blamed the end of a slot, where thousands of tasks polled for a header behind one lock, and
made them wait for the follower instead. Across a forced slot end, p99 was 2,918 ms before and 2,817 ms after, so that was not the cause. The change
stays because it removes the polling. The outlier did not recur and is unexplained.

The first run of batches overran a limit of 100,000 pending payments, at a load average near 107. I did not find its cause either. The pause at a slot's end
alone holds about 70,000 by calculation, so the limit is now 200,000. A profile had a quarter of its samples in context switches, because each batch of 100
was spread over 32 signing threads. A thread now signs at least 128.

Batches of 10,000 add 0.3 to 1.2 s. Splitting them inside the gateway would overlap recording, signing and sending, but the response still waits for the
last payment. It is not built.

## The API

- The body of a 200 is exactly a receipt file, so `morrow verify` and the Python client accept it, and a repeat has the same bytes.
- A request waits for its result. Answering 202 and paying in the background would need the record to hold each payment's contents, and would
  pay after the hub had given up.
- A 404 needs the record to have read the log and a recent block to have arrived. Otherwise a restored state file, or a validator that is cut
  off, would deny a payment that exists.
- A payment runs in its own task and holds its permit until the response is written. A client that disconnects or reads slowly therefore still counts toward the limit.
- A derived serde parser also accepts an array of a struct's values, which the OpenAPI description does not. The parser requires objects.

## Retries after an outage

A hub sent 2,000 payments a second over a 30 ms round trip, and abandoned and repeated each batch after 3 s. All validators were paused for 35 s.
A cancelled request freed its permits, but its transfers stayed in the client, so each retry added a copy that needed its own receipt.
I first blamed the busy machine for the slow recovery, but the gateway used less than one core.

| | Pending payments are back to normal after | Load average |
|---|---|---|
| Each retry is a submission | 20 to 30 s in two runs, and not within 70 s in a third | 65 to 100 |
| **A retry joins the submission with its signature** | Under 10 s | About 65 |

Withdrawing a cancelled request's transfers was not built: the retry would then lose its position in the client's queue, and concurrent repeats would still be sent twice.

## Tests

With the process id mixed into the derivation of ids, the tests for a killed gateway, two gateways and a restored state file all fail.

## Limits on connections

The manual lists the limits that a hub can reach. These protect the gateway from clients without a token, and from floods of HTTP/2 frames.

| Limit | Value | Above it |
|---|---|---|
| Connections | 16,384, if the limit on open files allows | The oldest one without a token is closed, or else the new one. |
| Time without a token, and without a request | 10 s, 120 s | The connection is closed. HTTP/2 gets a ping instead of the second. The first includes the TLS handshake, and open requests get 2 s more. |
| Requests on an HTTP/2 connection that has presented no token | 8 | The client is asked to reconnect. At most 16 are read. |
| Open requests, and cancelled ones, on an HTTP/2 connection | 16,384 each | The client queues the former. After the latter it is asked to reconnect, and open requests get 10 s. |
| HTTP/2 SETTINGS frames | 100 a second | The connection is closed. |
