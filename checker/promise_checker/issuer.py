"""An issuer that freezes an account through its command, and the owner that keeps spending."""

import json
from time import monotonic

from nacl.signing import SigningKey

from .cluster import wait_until
from .protocol import Account, Slot, format_address
from .record import Freeze, Intent
from .senders import INITIAL_BALANCE, Senders, get_address

RETRY_INTERVAL_S = 0.3


class FrozenOwner:
    def __init__(self, senders: Senders, key: SigningKey, holder_count: int) -> None:
        """`holder_count` validators lock the owner's transfer before the freeze."""
        self.senders = senders
        self.client = senders.client
        self.key = key
        self.holder_count = holder_count

    async def freeze_account(self) -> bool:
        """Returns whether a quorum has acknowledged the order."""
        cluster, address = self.client.cluster, get_address(self.key)
        process = await cluster.start_command(
            *("issuer", "freeze", format_address(self.client.network, address)),
            *(f"--signing-key={cluster.directory}/issuer/{index}.key" for index in range(2)),
            *(f"--network={cluster.network_file}", "--reference=checker", "--timeout=5"),
        )
        result = json.loads((await process.communicate())[0])
        for account in result.get("accounts", []):
            ids = frozenset(bytes.fromhex(lock["transfer_id"]) for lock in account["locks"])
            slot = Slot(address, int(account["next_sequence"]))
            freeze = Freeze(slot, None if account["has_unknown_lock"] else ids, monotonic())
            self.client.record.freezes.append(freeze)
        return "accounts" in result

    async def spend_while_frozen(self) -> None:
        """Offers one transfer to every validator and to gateways, from the freeze to the end."""
        senders = self.senders
        signed = senders.sign_next(self.key, [senders.draw_output()], Intent.FROZEN)
        # A recovered validator withholds the account while its slot is open, as for an equivocator.
        self.client.equivocator_accounts[get_address(self.key)] = Account(INITIAL_BALANCE, 0, 1)
        holders = senders.random.sample(self.client.network.validators, self.holder_count)
        await self.client.request_votes(holders, signed)
        if await wait_until(self.freeze_account):
            while not senders.stop.is_set():
                await senders.send_everywhere(signed)
                await senders.sleep_scaled_interval(RETRY_INTERVAL_S)
