# Bug 414: a running camera missed a move

- Found by: the round's opening testers.
- Symptom: moving the only accountant and, 20 s later, the only edge left a camera with no address that answered.
- Cause: only a heartbeat's reply names the statement, and a camera whose releases were answered sent no heartbeat. While offloading was stopped, the edge also left the number out of that reply.
- Fix: a camera sends a heartbeat every 2 s, which the withdrawal of models needs too. The edge names the statement also during a stop.
- Cost: a heartbeat's reply is as long during a stop as otherwise.
- Test: `test_running_camera_learns_each_statement_from_its_only_edge` in tests/pki/test_server_moves.py.
