"""One round of Flower's own SecAgg+ workflow and client modifier. Prints one JSON object.

It imports nothing from dpsplit, so that it can run in an environment of its own. Messages are passed as objects, and
that time is subtracted: the server's figure has no transport, TLS or serialisation in it.
"""

import argparse
import json
import logging
import multiprocessing
import os
import time

os.environ["FLWR_TELEMETRY_ENABLED"] = "0"

import flwr
import numpy as np
from flwr.app import ConfigRecord, Context, Message, RecordDict
from flwr.client.mod import secaggplus_mod
from flwr.common import Code, FitRes, Status, ndarrays_to_parameters, parameters_to_ndarrays
from flwr.common.secure_aggregation.secaggplus_constants import RECORD_KEY_CONFIGS, Key, Stage
from flwr.compat.common import recorddict_compat
from flwr.server import LegacyContext
from flwr.server.compat.grid_client_proxy import GridClientProxy
from flwr.server.strategy import FedAvg
from flwr.server.workflow import SecAggPlusWorkflow
from flwr.server.workflow.constant import MAIN_CONFIGS_RECORD, MAIN_PARAMS_RECORD
from flwr.server.workflow.constant import Key as WorkflowKey
from flwr.supercore.task_identity import TaskIdentity

MAX_WEIGHT = 1000


def build_update(node_id, value_count):
    return np.random.default_rng(node_id).uniform(-1, 1, value_count).astype(np.float32)


def build_context(node_id):
    return Context(run_id=1, node_id=node_id, node_config={}, state=RecordDict(), run_config={})


def run_client(message, context, value_count):
    def fit_model(request, _):
        parameters = ndarrays_to_parameters([build_update(context.node_id, value_count)])
        result = FitRes(Status(Code.OK, ""), parameters, MAX_WEIGHT, {})
        return Message(recorddict_compat.fitres_to_recorddict(result, True), reply_to=request)

    start_s = time.process_time()
    return secaggplus_mod(message, context, fit_model), context, time.process_time() - start_s


class PoolGrid:
    """Runs the clients in other processes. Dropouts leave after they have shared their keys, before they upload."""

    def __init__(self, pool, node_ids, dropout_ids, value_count):
        self._pool, self._dropout_ids, self._value_count = pool, dropout_ids, value_count
        self._contexts = {node_id: build_context(node_id) for node_id in node_ids}
        self.transport_cpu_s = self.client_cpu_s = 0.0

    def send_and_receive(self, messages, *, timeout=None):
        start_s = time.process_time()
        if messages[0].content.config_records[RECORD_KEY_CONFIGS][Key.STAGE] == Stage.COLLECT_MASKED_VECTORS:
            messages = [message for message in messages if message.metadata.dst_node_id not in self._dropout_ids]
        jobs = [(message, self._contexts[message.metadata.dst_node_id], self._value_count) for message in messages]
        replies = []
        for reply, context, cpu_s in self._pool.starmap(run_client, jobs, chunksize=1):
            self._contexts[context.node_id] = context
            self.client_cpu_s += cpu_s
            replies.append(reply)
        self.transport_cpu_s += time.process_time() - start_s
        return replies


def measure_round(invited_count, upload_count, value_count, share_count, threshold):
    TaskIdentity.run_id = TaskIdentity.node_id = TaskIdentity.task_id = 1
    node_ids = range(1000, 1000 + invited_count)
    context = LegacyContext(build_context(0), strategy=FedAvg())
    context.state.config_records[MAIN_CONFIGS_RECORD] = ConfigRecord({WorkflowKey.CURRENT_ROUND: 1})
    initial_parameters = ndarrays_to_parameters([np.zeros(value_count, np.float32)])
    context.state.array_records[MAIN_PARAMS_RECORD] = recorddict_compat.parameters_to_arrayrecord(
        initial_parameters, True
    )
    with multiprocessing.get_context("fork").Pool(min(6, len(os.sched_getaffinity(0)))) as pool:
        grid = PoolGrid(pool, node_ids, set(node_ids[upload_count:]), value_count)
        for node_id in node_ids:
            context.client_manager.register(GridClientProxy(node_id, grid, 1))
        start_s = time.process_time()
        SecAggPlusWorkflow(share_count, threshold, max_weight=MAX_WEIGHT)(grid, context)
        server_cpu_s = time.process_time() - start_s - grid.transport_cpu_s
    [mean] = parameters_to_ndarrays(
        recorddict_compat.arrayrecord_to_parameters(context.state.array_records[MAIN_PARAMS_RECORD], True)
    )
    expected_mean = np.mean([build_update(node_id, value_count) for node_id in node_ids[:upload_count]], axis=0)
    return {
        "version": flwr.__version__,
        "is_correct": bool(np.abs(mean - expected_mean).max() < 1e-3),
        "server_cpu_s": server_cpu_s,
        "client_cpu_s": grid.client_cpu_s / invited_count,
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("invited_count", "upload_count", "value_count", "share_count", "threshold"):
        parser.add_argument(name, type=int)
    logging.getLogger("flwr").setLevel(logging.ERROR)
    print(json.dumps(measure_round(**vars(parser.parse_args()))))
