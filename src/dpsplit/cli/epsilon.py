"""`dpsplit epsilon`."""

from typing import Annotated

import typer

from dpsplit.cli.output import Result
from dpsplit.common.errors import InvalidInputError
from dpsplit.privacy.accounting import DEFAULT_DELTA, compute_epsilon


def convert_rho(
    rho: Annotated[float, typer.Option(help="The cost in zero-concentrated differential privacy.")],
    delta: float = DEFAULT_DELTA,
) -> Result:
    """Convert rho to epsilon."""
    try:
        epsilon = compute_epsilon(rho=rho, delta=delta)
    except (ValueError, OverflowError) as error:
        raise InvalidInputError(str(error)) from error
    text = f"rho {rho:g} gives epsilon {epsilon:.4f} at delta {delta:g}"
    return Result({"epsilon": epsilon, "rho": rho, "delta": delta}, text)
