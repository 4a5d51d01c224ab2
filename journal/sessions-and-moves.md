# One mechanism for leaving an edge, and moves that the edges plan

## Problem

In the first time table of the full fleet, half of all replies were late on every edge alike. The cameras then opened 558,000 sessions, asked the accountants for the list of edges 266,000 times, and sent 1,500 uploads 8,014 times. The slowest host kept the most load, since its queue was in front of its workers.

A device had four rules for leaving an edge: silence, a score of hedges, a score of heartbeats, and a window of misses. The last one needed no evidence that another edge was better, so uniform lateness triggered it everywhere. Three more causes:

- A displaced camera polled its home edge with handshakes, 250 to 750 a second for one full edge.
- A hot edge compared its target with the rate of the previous second, and counted a camera that had left for 2 s more. It shed the same excess several times, and nearly emptied.
- Every timeout was a constant, and the measured round trip was capped at 150 ms.

## Method

`benchmarks/link_policy.py` runs the product's state machine, link and balancer on a virtual clock, against workers that are queues with a fixed capacity. It has 24 edges and round trips of 30 to 80 ms, drawn for each datagram. A case takes one to three minutes, and depends only on its seed. The model leaves out CPU time, the cost of opening a session and the worker's own estimate of its capacity, so [real processes](#real-processes) check it. Its figures below have 288 cameras, unless they say otherwise.

## Decisions

**A device leaves only by promoting its standby, after a trial.** A probe goes to both sessions at the same instant. On a cellular link both share the delay, so the comparison cancels it. A move to a third edge first makes that edge the standby. This costs two sessions per move, since the device needs a new standby afterwards. A third slot would save one, at the price of a second kind of session. The states differ only in a table of five numbers.

**Lateness probes only the standby that exists.** So it opens no session unless a move follows. Replacing a full standby for a late device was rejected by arithmetic: under a uniform delay with half of the edges full, half of the cameras would open a session.

**The first probes are heartbeats, and the later ones releases.** Heartbeats alone favour the standby whenever the device's own uplink is slow for large datagrams, or the standby refuses releases. Releases alone make each failed trial expensive. A loss weighs three wins, and a late trial needs eight points. With 20% of the replies late, independently on every path, 1 of 600 cameras moved in a minute; with 50%, none did.

**A hedge needs evidence that the link works.** At the first silence a device may hedge from a small credit, which a wired camera always has. A cellular camera has spent it, and sends one heartbeat to the standby first. On the recorded trace, hedges were 0.6% of the releases and heartbeats 2.7%, and 94.7% of the frames were on time, where 93.9% of the round trips were within 110 ms (600 cameras). A retry after the timeout rarely fits the deadline on such a link, and is then not sent.

**The edge chooses who moves, and where to.** Two alternatives:

| Option | Why not |
| --- | --- |
| Replies list all spare capacities, and devices choose | No device knows how many others chase the same spare capacity. All 3,000 displaced cameras of a district would try a home that has room for ten. |
| A displaced camera keeps its home edge as its standby | The heartbeats are free polls, but every such camera would fail over to a full edge. |

The control process knows each session's home and rate. It takes its share of each edge's spare capacity, and counts its requests against both its excess and that share. A device sends `CLOSE` when it has left. A reply carries four bytes: one edge, drawn by spare capacity. The hot edge ended at 0.80 of its capacity, which was its target, and was never below it.

**What devices state limits an edge's offer, and moves nobody.** If the edge shed load for late statements, a district with a bad cellular network would be spread over the fleet for nothing. So devices leave by their own trials, and the statements only keep the edge from inviting them back. The median is used, so that a few cameras in tunnels do not count.

**The statement's number is in every reply.** That costs 8 bytes, and removes the heartbeat every 2 s. The standby's heartbeat went from every 10 s to every 5 s, or a camera could not have a new standby within 10 s. All heartbeats together fell from 4.0% to 1.3% of the releases.

**A session survives 3 s of silence, and the device keeps releasing.** It used to end after about 1.3 s, which lost the frames of a stall of 1.5 s from the feed. The search for another edge no longer waits for that end. It starts after 0.3 s without a standby, and after 1.2 s if the standby is silent too: 0.3% of the trace's round trips are longer than that, and 0.9% longer than 0.4 s, beside 1% that are lost.

**An upload is resent only when its edge no longer confirms it.** Never resending after a voluntary move would lose the upload if the old edge died later. The coordinator could name the missing uploads, but that needs a path through all edges. So a camera that has moved polls its old edge with a datagram call. The edge also denies the upload if no coordinator has called it for 3 s, because an edge that is cut off moves its cameras for that very reason. The first version answered any key that named the camera, which a review of the datagram calls found.

## What failed

| First version | What happened | Change |
| --- | --- | --- |
| An edge shed its excess to any listed spare capacity | When all edges became overloaded, each still saw the others' old listings: 0.5 refused attempts per camera. Requiring listings newer than the excess fixed the start, but the same happened at the end of the overload (21 attempts by 48 cameras). | Spare capacity counts once it has existed beside the excess for 0.5 s: no attempt. It costs a hot district about a second: its second second fell from 98% to 62%. |
| The backoff recovered in 2 s (5.3 s before) | The cameras that stayed on a hot edge held the district at 98.7% in its fourth second. | 1.25 s. A lasting overload of 1.6 then gets 1.22 times the capacity in releases, against 1.15. |
| A moment of silence ended any other trial | A host that dropped 40% of its datagrams restarted every trial. It still had 1.39 times its capacity after 10 s, and 0.14 after 20 s (132 cameras). | A running trial tolerates a longer silence: 0.72 and 0.72 (275 cameras). |
| Cameras left a late edge within 2 to 8 s | The queue and the windows delay the feedback by about 3.5 s, so the host fell to 0.24 of its capacity (132 cameras). | 2 to 10 s. One run with 2 to 11 s gave 0.59. |
| No sample from a retried release | After a jump from 0 to 80 ms, every release was retried, so the timeout never grew. | Taking those samples inflated the timeout under 3% loss. Karn's rule does neither: the timeout grows until the next clean sample. |
| TCP's estimator alone | After a stall of 2.5 s, a standby's timeout stayed at seconds, since it gets one sample in 5 s. | Both estimates stay within a bound of their latest sample. |
| A slot ran the due timers before its noise | The actions are performed after the noise, so a heartbeat's time would have shown how long the cells took. Found by reading. | No session's timer runs between a slot and its release. |

The stated round trip opens no new timing channel: `remaining_ms` already showed the same estimate. The stated late share uses the predicted deadline, never a result's label.

## The model's results

| Case | Cameras | On time in seconds 1, 2, 3, 4 | Other figures |
| --- | --- | --- | --- |
| One of 24 edges dies | 1,200 | 99.8, 100, 100, 100% | At most 2 frames lost per camera |
| Twelve die | 1,200 | 76, 90, 99.8, 100% | All have a standby after 5.7 s |
| A district has three times its edge's capacity | 1,450 | 33, 62, 98, 100% | No further move in 40 s |
| All edges get 1.6 times their capacity | 600 | After its end: 83, 99.9, 100, 100% | 99.9% of the capacity on time; no attempt to open a session |
| Half of the replies are late | 600 | After its end: 100% | No attempt; 3.9% more datagrams than releases |
| 30% of the links stall for 1 s | 1,200 | 69, 100, 100, 100% | No attempt |
| A host passes 60% of its datagrams | 275 | 100% from the ninth second | 98.8% over the next 170 s |
| The cellular trace | 600 | 94.7% in all | 0.19 sessions per camera and minute, from outages above 3 s |

## Real processes

`benchmarks/link_faults.py` ran on an idle machine of 32 cores, with precomputed devices, one worker per edge and one accountant. The small cases ran four at a time, on 8 cores each. No run violated a safety condition. 2e39289c was not run beside them, since it lacks these scenarios and its devices cost 1 ms per frame.

The first series had its faults at 10 s, where [a mistake](link-cost.md#what-failed) made the devices renew their grants together, and the simulator skipped frames. The second had the fix, and its faults at 16 s, after the renewals. No frame was skipped in it, except 0.08% in the hot district.

| Case | Cameras | First series | Second series |
| --- | --- | --- | --- |
| One of four edges dies | 600 | At most 11 and 9 frames lost; others 96.5% | At most 2, 2 and 2; others 100% |
| Twelve of 24 die | 1,800 | 58, 87, 78, 96, 99.2%; standbys after 7.6 s | 73, 90, 100%; 7.8 s |
| A hot district, from the start | 5,200; 4,400 | 88.7% in all. The edge fell to 10,000 frames/s during the renewals. | 95, 99.2, 99.9%, and 99.0% in all. The edge went from 25,000 frames/s to 20,000. |
| 30% of the links stall for 1 s | 600 | 53, 99, 86, 100%; no session | 73, 100%; no session |
| 65 ms more delay for 30 s | 600 | 39% during it, 100% in the next second; no session | Not repeated |
| The recorded cellular trace | 600 | 93.8%, of 94.0% allowed; 0.12 sessions per camera and minute | Not repeated |
| Two workers get 72,000 frames/s | 4,800 | They served up to 38,000 each, so this was no overload | Not repeated |

A simulated device costs 250 microseconds per frame, so one machine generates about 100,000 frames/s. That is too little for three times a worker's capacity, or for 1.6 times that of two. The hot district had 55,000 frames/s, against 29,000 to 38,000 that a worker served in other runs. It shed before the first frame, by the declared rates, so a sudden overload of a real edge is unmeasured.

With one RTSP camera behind a shaped link, 95% of the frames reached the feed at a round trip of 1.5 s, and 100% through three stalls of 1.5 s. Behind a NAT that forgets after 2 s, 100% were offloaded. Each ran once. The missing 5% were not examined.

## What stands in the way

- A hot district needs about 2 s before its first move: a worker's report (0.5 s), the confirmation above (0.5 s), the other edges' announcements (0.5 s) and the trial (0.4 s). Shorter reports would shorten the first three.
- A slow host finds its limit by exceeding it. Each probe costs its district a few late seconds, at doubling intervals.
- An edge that makes 3 to 5% of its replies late is left only by chance, because ties end the trial first.
- Spare capacity ends at a utilisation of 0.8. A fleet above that leaves a hot edge overloaded.

## A return that came 20 s late

`test_promises_hold_under_partial_failures` failed on another machine, because a fault of edge 0 at 32 s met no device. Its devices had left it at 2.8 s, and refused it for 15 s. The other edge asked them to return 20 s after their *standby* sessions had opened, which is before time 0. On our machine that was at 18 s, just late enough. After a start that is a second slower, the devices refuse the request, and the next one comes 20 s later. In a running fleet, standby sessions are old, so the first request was always wasted. The interval now counts from the promotion. The test is unchanged.

## The constants at 0.4.0

Within 2 s of its first session, a device opens a second one with another edge. After slow handshakes it waits for up to four times as long as they took, and at most 30 s. This standby session reserves no capacity, counts nothing, and gets a heartbeat every 5 s.

In a trial, the standby gains a point when it is better, and loses three when it is worse or fails too.

| The device's state | Cause | The standby takes over after |
| --- | --- | --- |
| `SILENT` | No reply for 0.12 s, or for the timeout if that is longer | 3 points, and 0.3 s of silence |
| `FAULTY` | The edge is stopping, or supplies no model | One reply |
| `REFUSING` | The edge answers, but has served no release for 2 s | 3 points |
| `ASKED` | The edge offers another one, which replaces the standby until the move | 2 points, which a reply earns if it is on time or no later than the edge's own. The trial outlasts one loss. |
| `LATE` | Over a tenth of the deadlines were missed in 2 to 7 recent seconds, a number that each device draws | 8 points, of which heartbeats earn the first two |

| Limit | Value |
| --- | --- |
| Timeout | The smoothed response time plus four deviations, and at least 20 ms more than that time |
| Transmissions of a release | 3. It is sent again only while it can still be on time, or for a trial. |
| Hedges before the standby has shown that the link works | 0.5% of the releases, with a reserve of 6 |
| Wait after a trial that moved nothing | 2 s per heartbeat, up to 8 s, and 5 s per hedge; at most 60 s in all. It ends after 3 s without a timely result. |
| Silence that ends a session | 3 s, or four timeouts. For a standby whose primary answers, 1 s. |

Only the session that gets a release first counts it. The new session starts counting after 0.25 s, and only for objects that it sees before the line, so an object that is crossing at that moment is normally missed. Noise can still make both sessions count an object that stands just past the line, which happened in 6 of 96,000 simulated takeovers of such an object.

Edges exchange their load through the three primary accountants, twice a second, and less often above 100 edges: every 1.3 s at 256. Each reply then offers its device one edge, drawn in proportion to the spare capacity. A device uses that offer for its standby and for a move, and calls no accountant for either. While no accountant answers, edges offer nothing, and devices fall back on an order of their own.

| Situation | What the edges do |
| --- | --- |
| A home edge has spare capacity again | The other edges ask its devices to return, each at most every 20 s, unless it is unstable or its median device misses a fifth of its deadlines. No device polls its home. |
| An edge has had an excess of 1,000 frames/s or more, or two outages within 5 minutes | It is *unstable* for 2 minutes, and twice as long after each relapse, up to 16 minutes. It is offered only when no stable edge has spare capacity, and takes another edge's excess only once that has lasted 4 s. |
| An edge's devices are late, and other edges' are not | Each request states the device's round trip and its share of late replies. An edge whose median is 5 points above the other edges' for 2 s offers no capacity. Its offer then grows over 5 minutes, and each relapse doubles that time, up to 80 minutes. |
| A busy edge's devices are a little later than other edges', as behind a network near its limit | An edge whose mean is 1 point above 1.5 times the median edge's, averaged over 10 s, sheds 15% of its load, down to the median edge's at most. That limit doubles in 30 minutes. It needs 200 cameras on the edge. |

A device declines to move to an edge that has failed it, for 15 s. Each further failure doubles that time, up to 10 minutes. A device that is asked to move again and again waits 4 s before its third move, and twice as long before each later one, up to 2 minutes.

After SIGTERM or SIGINT, an edge refuses new sessions, keeps answering releases, and asks its devices to leave. Each device moves to its standby as soon as that answers, or else opens a session with another edge. The edge waits for this for at most 5 s, or for 1 s if no other edge offers spare capacity. It then takes 2 s to report its last counts, and exits.
