# One class for a camera's queues, and one for child processes

## Problem

The simulator's devices called the frame processor directly. The shipped device's queues of frames and orders, and its messages about models and updates, never met the checker.

## Choice

`CameraStateMachine` holds the queues and has no I/O. `Link` and `ModelWork` are the two ends of the messages. A real camera connects them through a socket between two processes, and a simulated one through direct calls.

The simulator still issues each tick at its frame's capture time, and so runs neither `Ticker` nor the changes of schedule that `Pacing` proposes. With the real ticker, a frame waits 40 to 60 ms for its tick, and a skipped frame leaves a release that belongs to no capture. The checker would then measure latency from the tick and not from the capture, which is a weaker claim. Holding the cells back until 3 ms before the release was left out too. In one event loop, a late heartbeat timer could send decoys although the cells were ready.

A test of the two processes then showed a race that the earlier code also had. An order can wait for its frame while a new model is loaded, so the frame was encoded with the new model under the old one's header. A model now waits behind the orders that precede it.

## Training frames

A frame that served a round used to have no release, because both spent one bound for a face's region. The two budgets are now separate guarantees that add up, so such a frame is released like any other. The feed has no gaps during a round, and the reason `training` is gone.

## The controller's statuses

The controller reads the status cell of the device's own releases. A release is created when its cells arrive, and that time depends on the pixel work. The controller therefore reads a status only after the release has left, which happens at a fixed time.

## Child processes

The device, the edge's workers and the launcher's fork server each had their own way to start an interpreter, frame messages and end the child. All three now use `common/child_process.py`. The fork server clears the parent-death signal, because it must outlive its parent to kill its descendants. etcd is another program, and keeps its own start.

## Fewer layers

`Link` and `FrameProcessor` mostly passed calls on, and were merged into `Driver` and `CameraStateMachine`. The simulator's full devices run those two classes, `ModelWork` and `CameraDetector`. They do not run `CameraDevice`, the link process, `Ticker` or `JitterSelector`. Their clock stands still during pixel work, so they never extrapolate.

Replacing the state machine's inputs and actions by direct calls would save about 100 lines. It was not done, because the list of actions is what keeps a synchronous reply from re-entering the machine.
