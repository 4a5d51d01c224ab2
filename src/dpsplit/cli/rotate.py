"""`dpsplit rotate`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from dpsplit.cli.confirmation import YesOption, confirm_changes
from dpsplit.cli.enroll import AuthorityOption, BundlesArgument, open_authority
from dpsplit.cli.operator import ReasonOption, build_operator_runtime, run_with_client
from dpsplit.cli.option_groups import add_option_groups
from dpsplit.cli.output import JsonOption, print_json

if TYPE_CHECKING:
    from dpsplit.transport.runtime import Runtime


@add_option_groups(runtime=build_operator_runtime)
def rotate_keys(
    *,
    step: Literal["start", "switch", "finish"],
    bundle_paths: BundlesArgument = None,
    is_forced: Annotated[
        bool, typer.Option("--force", help="Proceed although some hosts lack the previous step's credentials.")
    ] = False,
    is_confirmed: YesOption = False,
    reason: ReasonOption = "",
    authority_directory: AuthorityOption = None,
    configuration_path: Path,
    runtime: "Runtime",
    as_json: JsonOption = False,
) -> None:
    """Replace the authority and the signing keys. Each step renews this machine's credentials and each BUNDLE."""
    from dpsplit.pki.certificate_requests import renew_bundles, renew_local_credentials
    from dpsplit.pki.rotation import advance_rotation

    def confirm_lagging_hosts(names: list[str]) -> None:
        summary = f"These {len(names):,} hosts are cut off until they have installed new credentials:"
        confirm_changes(summary, names, is_confirmed=is_confirmed)

    confirm = confirm_lagging_hosts if is_forced else None
    earlier_authority = open_authority(configuration_path, authority_directory)
    authority = run_with_client(
        runtime,
        lambda client: advance_rotation(client, earlier_authority, step, confirm_lagging_hosts=confirm, reason=reason),
    )
    renewed_count = renew_local_credentials(runtime.configuration, authority)
    renewed_count += renew_bundles(runtime.configuration, authority, bundle_paths or [])
    if as_json:
        print_json({"step": step, "renewed_count": renewed_count})
    else:
        print(f"renewed: {renewed_count:,}; next, install the credentials on each host and restart it, one at a time")
