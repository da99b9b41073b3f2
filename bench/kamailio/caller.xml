<?xml version="1.0"?>
<!-- Calls user field0 with the credentials in field2, and hangs up as soon as it answers. -->
<scenario name="caller">
  <send retrans="500" start_rtd="1"><![CDATA[
    INVITE sip:[field0]@mist SIP/2.0
    Via: SIP/2.0/UDP [local_ip]:[local_port];branch=[branch]
    Max-Forwards: 70
    From: <sip:[field0]@mist>;tag=[call_number]
    To: <sip:[field0]@mist>
    Call-ID: [call_id]
    CSeq: 1 INVITE
    Contact: <sip:[local_ip]:[local_port]>
    Content-Type: application/sdp
    Content-Length: [len]

    v=0
    o=- 1 1 IN IP4 [local_ip]
    s=-
    c=IN IP4 [local_ip]
    t=0 0
    m=audio 9 RTP/AVP 0
  ]]></send>
  <recv response="407" auth="true"/>
  <send><![CDATA[
    ACK sip:[field0]@mist SIP/2.0
    Via: SIP/2.0/UDP [local_ip]:[local_port];branch=[branch-2]
    Max-Forwards: 70
    From: <sip:[field0]@mist>;tag=[call_number]
    To: <sip:[field0]@mist>[peer_tag_param]
    Call-ID: [call_id]
    CSeq: 1 ACK
    Content-Length: 0
  ]]></send>
  <send retrans="500"><![CDATA[
    INVITE sip:[field0]@mist SIP/2.0
    Via: SIP/2.0/UDP [local_ip]:[local_port];branch=[branch]
    Max-Forwards: 70
    From: <sip:[field0]@mist>;tag=[call_number]
    To: <sip:[field0]@mist>
    Call-ID: [call_id]
    CSeq: 2 INVITE
    [field2]
    Contact: <sip:[local_ip]:[local_port]>
    Content-Type: application/sdp
    Content-Length: [len]

    v=0
    o=- 1 1 IN IP4 [local_ip]
    s=-
    c=IN IP4 [local_ip]
    t=0 0
    m=audio 9 RTP/AVP 0
  ]]></send>
  <recv response="100" optional="true"/>
  <!-- Workers may reorder the two responses, and the proxy then drops the 180. -->
  <recv response="180" optional="true" rtd="1"/>
  <recv response="200" rrs="true"/>
  <send><![CDATA[
    ACK [next_url] SIP/2.0
    Via: SIP/2.0/UDP [local_ip]:[local_port];branch=[branch]
    Max-Forwards: 70
    From: <sip:[field0]@mist>;tag=[call_number]
    To: <sip:[field0]@mist>[peer_tag_param]
    Call-ID: [call_id]
    CSeq: 2 ACK
    [routes]
    Content-Length: 0
  ]]></send>
  <send retrans="500"><![CDATA[
    BYE [next_url] SIP/2.0
    Via: SIP/2.0/UDP [local_ip]:[local_port];branch=[branch]
    Max-Forwards: 70
    From: <sip:[field0]@mist>;tag=[call_number]
    To: <sip:[field0]@mist>[peer_tag_param]
    Call-ID: [call_id]
    CSeq: 3 BYE
    [routes]
    Content-Length: 0
  ]]></send>
  <recv response="200"/>
</scenario>
