# Missed calls at a softphone

## Problem

The network keeps a record of each call until the application acknowledges it. The SIP gateway ignored every caller while it had no softphone, which erases the
record, and it read no reports. Its user never learned of a call during which the gateway or the softphone was off.

## Options

| Option | Result |
| --- | --- |
| An INVITE followed by a CANCEL | It lands in the softphone's own list, but it rings for a caller who has gone, and shows the wrong time. |
| A message-waiting NOTIFY (RFC 3842) | It needs a subscription, and means voicemail. |
| A line in the gateway's log | The log names no caller, on purpose. |
| A MESSAGE from the caller's URI (RFC 3428) | Chosen. The 2xx is the evidence of delivery, and the user can call back from the conversation. |

The gateway acknowledges a call when a softphone rings, answers or declines, and otherwise only after the 2xx to its MESSAGE. A kill between that 2xx and the
acknowledgment repeats the message. A softphone without text messages refuses it, and the record then stays for `mist phone`.
