# A member that missed a key rotation

## Problem

One of two spines missed a rotation. It stayed ready, and 20 of 30 calls rang. It cannot notice by itself: the members of a
relay or spine group have no links to each other, and anyone can send it a handle that does not open.

## Options

| Option | Result |
| --- | --- |
| Count the handles that do not open. | Any phone could take a router out of service. Not built. |
| Advertise the newest generation, and prefer the members with the highest. | My first plan. In every ordinary rolling reload, the first member to reload would get all the traffic. It also overlooks a member that has the new key but still seals under a retired one. |
| **Advertise the oldest, active and newest generation.** | Chosen. A member is behind exactly if it lacks a key that another seals under, or seals under one that another has retired. |

Neighbors only tell the member. It stops being ready once most of them agree, so selection needed no new rule, and the
readiness alert covers it. A lighthouse sees its peers directly, and hands over its leadership.

A malicious member could advertise later generations and so draw its group's traffic, until neighbors
[also compared updates](bugs/denial-of-service.md). A whole group that is behind is not noticed.
