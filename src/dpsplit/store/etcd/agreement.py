"""Compares the members' content, one page after another. Raft replicates the log, and never checks its effect."""

import asyncio
import contextlib
import hashlib
import logging

from aetcd import rpc

from dpsplit.common.errors import DpsplitError
from dpsplit.configuration.endpoints import Endpoint
from dpsplit.protocol.codec import encode_message
from dpsplit.protocol.identity import Identity, Role
from dpsplit.store.access import PREFIX_END
from dpsplit.store.backend import NEW_SNAPSHOT
from dpsplit.store.etcd.backend import EtcdBackend, read_through_log
from dpsplit.store.etcd.member import LocalMember
from dpsplit.store.etcd.messages import COMPUTE_DIGEST, DigestRequest
from dpsplit.store.interface import ABSENT_REVISION, ROLLBACK_KEY, Transaction
from dpsplit.store.rollback import UPTIME_KEY
from dpsplit.transport.runtime import Runtime

_PAGE_INTERVAL_S = 2.0

_logger = logging.getLogger(__name__)


class AgreementChecker:
    def __init__(self, runtime: Runtime, member: LocalMember, backend: EtcdBackend) -> None:
        self._runtime = runtime
        self._member = member
        self._backend = backend

    async def compare_members(self) -> None:
        after_key = ""
        while True:
            await asyncio.sleep(_PAGE_INTERVAL_S)
            with contextlib.suppress(DpsplitError):  # this member does not serve
                after_key = await self._compare_page(after_key)

    async def compute_digest(self, caller: Identity, request: DigestRequest) -> bytes:
        """Every digest covers the latest heartbeat, whose revision shows a member that has skipped a write."""
        process = self._member.get_serving_process()
        if (await read_through_log(process, [])).header.revision < request.revision:
            return b""
        digest = hashlib.sha256()
        for key, range_end in (request.start_key, request.end_key), (UPTIME_KEY, ""):
            query = rpc.RangeRequest(key=key.encode(), range_end=range_end.encode(), revision=request.revision)
            items = (await process.send_request(query)).kvs
            digest.update(encode_message([(item.key, item.mod_revision, item.value) for item in items]))
        return digest.digest()

    async def _compare_page(self, after_key: str) -> str:
        """Return the key after which the next page starts."""
        run_id, name = self._member.run_id, self._runtime.name
        page = await self._backend.scan_page("", after_key, NEW_SNAPSHOT)
        last_key = "" if page.is_last else next(reversed(page.entries))
        request = DigestRequest(page.snapshot_id, after_key + "\0", last_key + "\0" if last_key else PREFIX_END)
        own_digest = await self.compute_digest(self._runtime.credentials.identity, request)
        others = [endpoint for endpoint in self._runtime.fleet.get_endpoints(Role.STORE) if endpoint.name != name]
        digests = await asyncio.gather(*(self._request_digest(endpoint, request) for endpoint in others))
        names = [item.name for item, digest in zip(others, digests, strict=True) if digest not in (None, own_digest)]
        if names and run_id == self._member.run_id:
            # Either side may have acknowledged a write that the other lacks, so a majority does not serve on.
            evidence = f"the etcd member {name} disagrees with {' and '.join(names)} at revision {request.revision}"
            _logger.error("%s", evidence)
            closure = Transaction({ROLLBACK_KEY: ABSENT_REVISION}, {ROLLBACK_KEY: evidence.encode()})
            await self._backend.commit_transactions([closure])
            if own_digest not in digests:
                await self._member.stop_run(run_id, sets_data_aside=len(set(digests)) == 1)
        return last_key

    async def _request_digest(self, endpoint: Endpoint, request: DigestRequest) -> bytes | None:
        try:
            return await self._runtime.client.call_method(endpoint, COMPUTE_DIGEST, request)
        except DpsplitError:  # it does not serve
            return None
