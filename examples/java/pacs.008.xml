<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08">
  <FIToFICstmrCdtTrf>
    <GrpHdr>
      <MsgId>EXAMPLE-0001</MsgId>
      <CreDtTm>2027-01-08T09:30:00Z</CreDtTm>
      <NbOfTxs>1</NbOfTxs>
      <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>
    </GrpHdr>
    <CdtTrfTxInf>
      <PmtId>
        <EndToEndId>invoice-17</EndToEndId>
        <UETR>3f2b8c1e-5d47-4a09-b6e3-71c9d0a4f582</UETR>
      </PmtId>
      <IntrBkSttlmAmt Ccy="EUR">1250.75</IntrBkSttlmAmt>
      <ChrgBr>SHAR</ChrgBr>
      <Dbtr><Nm>Example Buyer</Nm></Dbtr>
      <DbtrAgt><FinInstnId><BICFI>AAAADEF0</BICFI></FinInstnId></DbtrAgt>
      <CdtrAgt><FinInstnId><BICFI>BBBBFRP0</BICFI></FinInstnId></CdtrAgt>
      <Cdtr><Nm>Example Seller</Nm></Cdtr>
    </CdtTrfTxInf>
  </FIToFICstmrCdtTrf>
</Document>
