<?xml version="1.0"?>
<!-- Binds user field0 to the callee at field1, with the credentials in field2. -->
<scenario name="register">
  <send retrans="500"><![CDATA[
    REGISTER sip:mist SIP/2.0
    Via: SIP/2.0/UDP [local_ip]:[local_port];branch=[branch]
    Max-Forwards: 70
    From: <sip:[field0]@mist>;tag=[call_number]
    To: <sip:[field0]@mist>
    Call-ID: [call_id]
    CSeq: 1 REGISTER
    Contact: <sip:[field0]@[field1]>
    Expires: 3600
    Content-Length: 0
  ]]></send>
  <recv response="401" auth="true"/>
  <send retrans="500"><![CDATA[
    REGISTER sip:mist SIP/2.0
    Via: SIP/2.0/UDP [local_ip]:[local_port];branch=[branch]
    Max-Forwards: 70
    From: <sip:[field0]@mist>;tag=[call_number]
    To: <sip:[field0]@mist>
    Call-ID: [call_id]
    CSeq: 2 REGISTER
    [field2]
    Contact: <sip:[field0]@[field1]>
    Expires: 3600
    Content-Length: 0
  ]]></send>
  <recv response="200"/>
</scenario>
