# A reference travels only in a request's body

## The problem

The gateway took a payment's identity from `PUT /v1/payments/REFERENCE`. Every hop may normalize a URL, and three ordinary ones did:

| Hop | Input | Result with 0.4.0 |
|---|---|---|
| curl, with a concatenated URL | `RENT#1` and `RENT#2`, `LOAN-5%30` and `LOAN-50`, `A/../FEE` and `B/../FEE` | Two answers of 200, and one transfer |
| nginx with a path in `proxy_pass` | A correctly encoded `/ROC/4711` | 404 for a paid reference, and a second payment. One in 64 Base64 references starts with a slash. |
| hyper and h2 | A fragment | Cut before any handler runs |

Release 0.4.0 had patched the last row by scanning a connection's bytes and editing `:path` inside the HPACK filter. That could not see what an earlier hop had removed.

## Options

| Option | Verdict |
|---|---|
| Require the body to repeat the path's reference | A lookup has no body, so `GET …/RENT#2` still returns another payment's receipt. |
| Encode the reference, as in Base64url | A hub that forgets gets no error. |
| A header | Headers lose outer white space, and have no agreed encoding. |
| **`POST /v1/payments` and `POST /v1/lookups`** | Chosen. It deletes the scanner and the hook, and changes no stored data. |

The old paths answer 410 to every method. The first plan was to let them fall to 404, but an old hub reads that as "not paid".

I kept the refusal of a query string, which the plan deleted. Without it, `POST /v1/batches?dry_run=1` pays.

All three pairs now make two transfers each, and the two references behind nginx are found and paid once.

## Block downloads

nginx 1.22 speaks HTTP/1.0 upstream, where a stream ends by closing. A killed gateway looked like success: curl exited with 0 after 18 of 100 blocks.
A closing line would not help, because existing readers do not look for one. So the stream refuses HTTP/1.0, and `/v1/block-pages` gives any client
a response with a length. A page is held in memory: 4 MiB plus one block, for at most 16 pages and streams together.
