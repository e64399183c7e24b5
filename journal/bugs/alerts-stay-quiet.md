# Alerts stayed quiet

**Found by** a model that read the alerts and the chart.

| Trouble | Why nothing fired | Mend |
| --- | --- | --- |
| The SDKs refuse most calls in an overload. | Those calls never reach a node. | `WorldkeepClientsRefuseCalls`. It is only a warning, since one player can report any number. |
| A restored world is left held. | Its nodes serve, and are ready. | `WorldkeepHeld`, after 30 minutes. |
| A service is down, or its host is not allowed. | No call fails until a request's time is up. | `WorldkeepRequestsFail`. Status 4xx does not count, since a bad receipt gives that. |

The chart also gave copies no disruption budget, which they need once they are promoted.

**Left.** The chart does not tell a node its zone. That needs the zone's label on the pod, and no Kubernetes was at hand to try it. The guide says so.

**Test.** "troubles in which no node refuses or fails a call", in `alerts.test.yml`.
