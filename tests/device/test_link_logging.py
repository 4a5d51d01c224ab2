import logging
import threading
import types

from dpsplit.device.link.link_process import _ParentWriter


def test_log_record_of_another_thread_does_not_interleave_with_a_message():
    def send_content(content):
        contents.append(bytes(content))
        if len(contents) == 1:
            thread.start()
            thread.join(0.3)
        return len(contents[-1])

    contents, writer = (
        [],
        _ParentWriter(types.SimpleNamespace(socket=types.SimpleNamespace(send=send_content)), quiet_interval_s=0),
    )
    thread = threading.Thread(target=writer.handle, args=[logging.makeLogRecord({"msg": "disk is full"})])
    writer.send_message(0, "outcome")
    thread.join()
    assert [b"".join(contents).count(text) for text in (b"outcome", b"disk is full")] == [1, 1]
