"""`dpsplit serve api` and `dpsplit tokens`."""

from pathlib import Path
from typing import Annotated

import typer

from dpsplit.cli.adapter import CommandGroup
from dpsplit.cli.operator import MonitorRuntime, OperatorRuntime, ReasonOption, run_with_client
from dpsplit.cli.output import Result, describe_changes, format_table, format_time, print_note
from dpsplit.common.errors import InvalidInputError

tokens_app = CommandGroup("Issue and revoke the read-only tokens of the HTTP API.")


@tokens_app.command("create")
def create_token(
    name: Annotated[str, typer.Argument(help="Who uses it, such as grafana.")],
    runtime: OperatorRuntime,
    lifetime_days: Annotated[int, typer.Option(min=1, max=3660)] = 365,
    reason: ReasonOption = "",
) -> Result:
    """Print a new secret token that reads counts, cameras and labels. It is shown only this once."""
    from dpsplit.administration import api_tokens
    from dpsplit.protocol.identity import check_name

    check_name(name)
    secret, record = run_with_client(
        runtime, lambda client: api_tokens.create_token(client, name, lifetime_s=86400 * lifetime_days, reason=reason)
    )
    note = f"send it as `Authorization: Bearer TOKEN`; it expires at {format_time(record.expires_at_s)}"
    return Result({"name": name, "token": secret, "expires_at_s": record.expires_at_s}, secret, note)


@tokens_app.command("list")
def list_tokens(runtime: OperatorRuntime) -> Result:
    """Print each token's name, state, issuer and dates."""
    from dpsplit.administration import api_tokens

    tokens = run_with_client(runtime, api_tokens.list_tokens)
    fields = ("name", "operator", "created_at_s", "expires_at_s")
    content = [{"state": token.state} | {field: getattr(token.record, field) for field in fields} for token in tokens]
    rows = [
        [record.name, state, record.operator, format_time(record.created_at_s), format_time(record.expires_at_s)]
        for _, record, state in tokens
    ]
    return Result({"tokens": content}, format_table(["Name", "State", "Operator", "Created", "Expires"], rows))


@tokens_app.command("revoke")
def revoke_tokens(
    names: Annotated[list[str], typer.Argument(metavar="NAME...")], runtime: OperatorRuntime, reason: ReasonOption = ""
) -> Result:
    """Revoke tokens permanently. The API refuses them from the next request on."""
    from dpsplit.administration import api_tokens

    changed_names = run_with_client(runtime, lambda client: api_tokens.revoke_tokens(client, names, reason=reason))
    return describe_changes("revoked", changed_names, len(set(names)))


def serve_api(
    runtime: MonitorRuntime,
    host: Annotated[str, typer.Option(help="Unless it is loopback, the API needs a certificate.")] = "127.0.0.1",
    port: Annotated[int, typer.Option(min=0, max=65535)] = 8471,
    certificate_path: Annotated[
        Path | None, typer.Option("--tls-certificate", help="A PEM chain for the name that clients use.")
    ] = None,
    key_path: Annotated[Path | None, typer.Option("--tls-key", help="Its PEM key, without a passphrase.")] = None,
) -> None:
    """Serve counts and cameras as JSON and CSV, to holders of a token from `dpsplit tokens create`."""
    from dpsplit.counts.queries.api.server import build_tls_context, run_api
    from dpsplit.launcher.roles import configure_logging, run_until_terminated

    if key_path and not certificate_path:
        raise InvalidInputError("--tls-key needs --tls-certificate")
    tls_context = build_tls_context(certificate_path, key_path) if certificate_path else None
    configure_logging("api")
    run_until_terminated(run_api(runtime, host=host, port=port, tls_context=tls_context, on_ready=_print_address))


def _print_address(url: str) -> None:
    print_note(f"the API is at {url}")
