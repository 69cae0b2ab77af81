# Contradictions in the documents about payments

A model that listed the promises of release 0.5.0 found these. Each was compared with the code, the manual, the help and OpenAPI.

| Subject | What the system does | Change |
|---|---|---|
| Is a repeat "always safe"? | An unchanged request is, also after a window. A later creation time, a rewritten file and an outdated copy of a replaced key are not. | The help, the first guide and OpenAPI say "unchanged". |
| A request from before the window | It gets its receipt while that is remembered, and then a conflict. | The help said "refused", and the gateway's page "keeps every receipt". Both are corrected. |
| A repeat with another deadline | Contents are compared without it. A paid reference gets its receipt also if the deadline has passed (`repeat_gets_its_receipt_with_any_deadline`). | The manual and OpenAPI promise that. |
| Is `RJCT` final? | For that message it is. One with a later deadline or none can still pay. | The gateway's page says so. |
| Can a request with 429 have paid? | No, but an earlier one can. | The stronger promise stays, and the advice names the earlier request. |
| A stored receipt without the validators | It is withheld, with an unknown result, because a generation may have withdrawn it. | The gateway's page and OpenAPI say so. |
| The size of a memo | 4,096 bytes include the envelope's texts and 15 further bytes. More gets 400. | The gateway's page and OpenAPI say so. |
| Spellings with a master key or a token | They are different references. The rule for files still refuses an equal payment. | The table of refusals says so. |
| Gaps of OpenAPI | `gone` exists, limits are bytes, and `eur` repeats `EUR`. | `ErrorCode` has `gone`, and the currency's case is described and tested. Each `maxLength` already had its limit in bytes beside it, which JSON Schema cannot state. |
