"""`dpsplit rotate`."""

from typing import TYPE_CHECKING, Annotated, Literal

import typer

from dpsplit.cli.confirmation import YesOption, confirm_changes
from dpsplit.cli.enroll import AuthorityGroup, BundlesArgument
from dpsplit.cli.operator import OperatorRuntime, ReasonOption, run_with_client
from dpsplit.cli.output import Result

if TYPE_CHECKING:
    from dpsplit.administration.operator_client import OperatorClient
    from dpsplit.trust.authority import Authority


def rotate_keys(
    step: Literal["start", "switch", "finish"],
    runtime: OperatorRuntime,
    earlier_authority: AuthorityGroup,
    bundle_paths: BundlesArgument = None,
    is_forced: Annotated[
        bool, typer.Option("--force", help="Proceed although some hosts lack the previous step's credentials.")
    ] = False,
    is_confirmed: YesOption = False,
    reason: ReasonOption = "",
) -> Result:
    """Replace the authority and the signing keys. Each step renews this machine's credentials and each BUNDLE."""
    from dpsplit.trust.certificate_requests import renew_bundles, renew_local_credentials
    from dpsplit.trust.rotation import advance_rotation, list_revoked_key_holders

    def confirm_lagging_hosts(names: list[str]) -> None:
        summary = f"These {len(names):,} hosts are cut off until they have installed new credentials:"
        confirm_changes(summary, names, is_confirmed=is_confirmed)

    async def run_step(client: "OperatorClient") -> tuple["Authority", list[str]]:
        confirm = confirm_lagging_hosts if is_forced else None
        result = await advance_rotation(client, earlier_authority, step, confirm_lagging_hosts=confirm, reason=reason)
        return result, await list_revoked_key_holders(client, result) if step == "finish" else []

    authority, holders = run_with_client(runtime, run_step)
    revoked_keys = runtime.fleet.revoked_device_keys
    renewed_count = renew_local_credentials(runtime.configuration, authority, revoked_device_keys=revoked_keys)
    renewed_count += renew_bundles(
        runtime.configuration, authority, bundle_paths or [], revoked_device_keys=revoked_keys
    )
    text = f"renewed: {renewed_count:,}; next, install the credentials on each host and restart it, one at a time"
    if holders:
        text += (
            f"\nThis rotation has not retired the keys of {', '.join(holders)}, because their revocation came after "
            "`dpsplit rotate switch`. After the restarts, begin another with `dpsplit rotate start`."
        )
    values = {"step": step, "renewed_count": renewed_count, "revoked_key_holders": holders}
    return Result(values, text, has_failed=bool(holders))
