"""A wallet that pays exactly once, with blocking calls."""

from collections.abc import Sequence
from concurrent.futures import Future
from typing import Self

from ._receipts import PendingCallbacks
from ._runtime import run_cleanup, start_coroutine
from ._session import (
    FailedPayment,
    KeyOrigin,
    Payment,
    PaymentQuote,
    Progress,
    Refund,
    Session,
    UnfinishedPayment,
)
from .certificate import AnyCertificate, Receipt, tag_certificate
from .client import Client
from .crypto import Signer
from .store import Store


class Wallet:
    """One account's wallet. Share it between threads: concurrent payments leave as one transfer.

    It retries in the background until the network answers. `WalletError("timeout")` ends only the
    caller's wait: a stored payment is still made, after a restart too.
    """

    def __init__(
        self,
        client: Client,
        key: Signer,
        store: Store,
        *,
        origin: KeyOrigin = "imported",
        device: int | None = None,
    ) -> None:
        """Takes ownership of `store`, and resumes its unfinished payments.

        `origin` matters only for an empty store. Pass "generated" if the key has never signed and
        has no other store. With "imported", the wallet signs nothing until `restore` has succeeded.

        Several stores can pay from one account. `device`, from 0 to 255, replaces this store's
        automatic number for good. Such a store agrees on every transfer with the others, which adds
        up to three round trips, so even its copy cannot lock the account by paying simultaneously.
        """
        self.address = client.network.format_address(key.public_key)
        self._session = Session(client, key, store)
        self._callbacks = PendingCallbacks()
        try:
            start_coroutine(self._session.open(origin, device)).result()
        except BaseException:
            self.close()
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def pay(self, payment: Payment, timeout_s: float | None = None) -> Receipt:
        """Makes `payment` unless its key is used, and returns its receipt once it is final.

        A new payment that is still unsigned after `timeout_s` is dropped, with the code `not_sent`.
        The code is `unavailable` if the wallet could not check for a newer copy of its store.
        One with `expires_at` is stored at once instead, and `timeout_s` ends only the wait.
        """
        return start_coroutine(self._session.pay(payment, timeout_s)).result()

    def refund(self, refund: Refund, timeout_s: float | None = None) -> Receipt:
        """Like `pay`, but raises `refund_exceeded` if the refunds would exceed their payment.

        The refund is stored at once, and `timeout_s` ends only the wait.
        """
        return start_coroutine(self._session.refund(refund, timeout_s)).result()

    def enqueue(self, payments: Sequence[Payment]) -> list[Future[Receipt]]:
        """Durably queues all of `payments` or none."""
        futures = start_coroutine(self._session.enqueue(list(payments))).result()
        self._callbacks.track_futures(futures)
        return futures

    def prepare_payment(self, recipient: str, timeout_s: float | None = None) -> PaymentQuote:
        """Checks the balance and `recipient` in advance. It signs no transfer."""
        return start_coroutine(self._session.prepare_payment(recipient, timeout_s)).result()

    def list_unfinished(self) -> list[UnfinishedPayment]:
        """Returns the payments that the wallet holds, in the order in which it will make them."""
        return start_coroutine(self._session.list_unfinished()).result()

    def cancel_payments(self, keys: Sequence[str]) -> None:
        """Drops these payments and frees their keys, or raises `already_signed` if one is final.

        A signed payment that too many validators have accepted becomes final, with that error too.
        The others are cancelled all the same. One whose expiry time has passed ends as `expired`.
        After dropping one that an unknown transfer may have made, it raises `indeterminate`.
        So it does for an unused key that another copy of the wallet may have paid.
        Without a quorum it raises `unavailable`, and completes the cancellation later.
        """
        start_coroutine(self._session.send_keys("cancel_payments", keys)).result()

    def list_failed(self) -> list[FailedPayment]:
        """Returns the stored payments that have failed, even while no call waited, oldest first."""
        return start_coroutine(self._session.list_failed()).result()

    def forget_failed(self, keys: Sequence[str]) -> None:
        """Removes these payments from `list_failed`, as storing a payment with their key does."""
        start_coroutine(self._session.send_keys("forget_failed", keys)).result()

    def synchronize(self, timeout_s: float | None = None) -> Progress:
        """Waits until no payment is unfinished and the proven balance is fresh."""
        call = self._session.read_progress("synchronize", timeout_s=timeout_s)
        return start_coroutine(call).result()

    def restore(self, *, accept_quorum: bool = False, timeout_s: float | None = None) -> Progress:
        """Finds the account's sequence, and completes a transfer that a validator has locked.

        It needs a signed reply from every validator. `accept_quorum` is the user's confirmation to
        go on with fewer, which may miss a pending transfer. Then it fetches what other copies paid
        from the indexers, and succeeds even if `missing_transfer_count` stays above 0.
        """
        options = {"accept_quorum": accept_quorum, "timeout_s": timeout_s}
        return start_coroutine(self._session.read_progress("restore", **options)).result()

    def confirm_repeats(self, keys: Sequence[str]) -> None:
        """Exempts these idempotency keys from `possible_repeat`. The exemption is not stored."""
        start_coroutine(self._session.send_keys("confirm_repeats", keys)).result()

    def accept_missing_history(self) -> None:
        """Forgets the missing transfers for good, at the risk of repeating their payments."""
        start_coroutine(self._session.execute_call("accept_missing_history")).result()

    def receive_certificate(
        self, certificate: AnyCertificate, timeout_s: float | None = None
    ) -> None:
        """Stores the certificate of a payment to this account, and waits until it is delivered."""
        tagged = tag_certificate(certificate)
        call = self._session.execute_call("receive_certificate", timeout_s, certificate=tagged)
        start_coroutine(call).result()

    def deliver_certificates(self, timeout_s: float | None = None) -> None:
        """Waits until a quorum has applied every certificate. Call it before exiting."""
        start_coroutine(self._session.execute_call("deliver_certificates", timeout_s)).result()

    def get_progress(self) -> Progress:
        return start_coroutine(self._session.read_progress("get_progress")).result()

    def close(self) -> None:
        """Waits for a commit in progress and closes the store. Unfinished payments stay queued.

        It waits for the futures' callbacks, unless none returns for 5 s. Those of futures that
        are already done can still call the wallet.
        """
        try:
            have_returned = self._callbacks.wait_for_callbacks(includes_unfinished=False)
        finally:
            run_cleanup(self._session.close())
        if have_returned:
            self._callbacks.wait_for_callbacks(includes_unfinished=True)
