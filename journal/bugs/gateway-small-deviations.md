# Three small faults of the gateway

Found by a model that tested the clients and the gateway on 0.3.0.
The answer 405 had no JSON body, a connection without a token stayed open for 28 s, and a reload installed an expired certificate. The first two now follow the documents, and a reload shares the [validator's check](reload-accepts-unusable-certificate.md). Its test is `reload_refuses_an_expired_certificate_unless_it_is_already_in_use`; the deadline has none.
