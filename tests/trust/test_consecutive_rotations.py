"""A second rotation starts only from hosts that have completed the first."""

from tests.trust.test_concurrent_operators import restart_store


async def test_start_is_refused_while_hosts_lack_the_credentials_of_finish(fleet):
    for step in "start", "switch", "finish":
        await fleet.run_command("rotate", step, "--force", "--yes")
        await restart_store(fleet)
    assert "from after `dpsplit rotate finish`" in await fleet.run_command("rotate", "start", expected_status=1)
    await fleet.run_command("rotate", "start", "--force", "--yes")
