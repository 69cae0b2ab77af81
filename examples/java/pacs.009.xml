<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.009.001.08">
  <FICdtTrf>
    <GrpHdr>
      <MsgId>EXAMPLE-0009</MsgId>
      <CreDtTm>2027-01-08T09:30:00Z</CreDtTm>
      <NbOfTxs>1</NbOfTxs>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
    <CdtTrfTxInf>
      <PmtId>
        <EndToEndId>funding-4</EndToEndId>
        <UETR>8a6e0f34-27c1-4d5b-9e80-5b3f1c7d2a96</UETR>
      </PmtId>
      <IntrBkSttlmAmt Ccy="EUR">5000.00</IntrBkSttlmAmt>
      <Dbtr><FinInstnId><BICFI>AAAADEF0</BICFI></FinInstnId></Dbtr>
      <Cdtr><FinInstnId><BICFI>CCCCITM0</BICFI></FinInstnId></Cdtr>
    </CdtTrfTxInf>
  </FICdtTrf>
</Document>
