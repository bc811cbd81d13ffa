"""A wallet that pays exactly once and never signs two transfers for one sequence.

Two signed transfers for one sequence can lock an account for good. These rules prevent that:

- A transfer is durable before it is sent, and stays pending until a certificate closes its slot.
- A transfer is signed only if a proven lower bound of the balance covers it, so the wallet never
  has a reason to replace it.
- After opening, the wallet signs nothing until a quorum of validators has signed that its next
  sequence is unlocked. A transfer that it does not know proves that this is an outdated copy, which
  signs nothing more until it is restored.
"""

import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Literal, Self

from .certificate import AnyCertificate
from .client import Client, SupersededError
from .crypto import SigningKey
from .errors import FormatError, GatewayError, QuorumPayError, WalletError
from .gateway import Account, Gateway, SlotReport
from .state import KeyOrigin, Payment, Receipt, Result, WalletState
from .store import Store

# About the time that validators need to apply a certificate. It doubles after each failure.
_MIN_RETRY_DELAY_S = 0.02
_MAX_RETRY_DELAY_S = 2.0
# The gateway distributes each certificate, and the next transfer's certificate implies the
# acknowledgment. So a wallet that pays again within this time delivers none itself.
_DELIVERY_DELAY_S = 1.0
# The time that `restore` gives the indexers for each transfer, which they may not have stored yet.
_IMPORT_TIMEOUT_S = 5.0
_IMPORT_RETRY_DELAY_S = _IMPORT_TIMEOUT_S / 25

_RestorePolicy = Literal["all_validators", "quorum"]


@dataclass(frozen=True)
class Progress:
    """A summary of a wallet's state."""

    next_sequence: int
    # A lower bound of the balance, before the unfinished payments.
    proven_balance: int
    unfinished_count: int
    # Certificates that a quorum has not applied yet.
    undelivered_count: int
    needs_restore: bool
    # Why the last attempt achieved nothing. The wallet retries.
    obstacle: GatewayError | None
    # Transfers of another copy whose payments are unknown. `restore` fetches them from an indexer.
    missing_transfer_count: int


class Wallet:
    """One account's wallet. Share it between threads: concurrent payments leave as one transfer.

    A background thread retries until the network answers. `WalletError("timeout")` ends only the
    caller's wait: a stored payment is still made, after a restart too.
    """

    def __init__(
        self, client: Client, key: SigningKey, store: Store, *, origin: KeyOrigin = "imported"
    ) -> None:
        """Takes ownership of `store`, and resumes its unfinished payments.

        `origin` matters only for an empty store. Pass "generated" if the key has never signed.
        With "imported", the wallet signs nothing until `restore` has succeeded.
        """
        try:
            self._state = WalletState(client.network, key, store, origin)
            self._state.commit()
        except BaseException:
            store.close()
            raise
        self.address = self._state.header.address
        self._client, self._key, self._store = client, key, store
        self._condition = threading.Condition()
        self._futures: dict[str, Future[Receipt]] = {}
        self._stop_reason: WalletError | None = None
        self._retry_reason: GatewayError | None = None
        self._restore_policy: _RestorePolicy | None = None
        # A state query is due while the last request's number exceeds that of the last success.
        self._requested_query, self._completed_query = 1, 0
        # While a transfer stays pending, submissions alternate with queries, which find the cause.
        self._is_submission_due = True
        self._retry_delay_s, self._retry_time, self._delivery_time = _MIN_RETRY_DELAY_S, 0.0, 0.0
        # While the deadline is set, the wallet fetches its missing transfers.
        self._import_deadline: float | None = None
        self._import_time = 0.0
        self._worker = threading.Thread(target=self._run_worker, name="quorumpay", daemon=True)
        self._worker.start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def pay(self, payment: Payment, timeout_s: float | None = None) -> Receipt:
        """Makes `payment` unless its key is used, and returns its receipt once it is final.

        A new payment that is still unsigned after `timeout_s` is dropped, with the code `not_sent`.
        """
        [future] = self._add_payments([payment], is_provisional=timeout_s is not None)
        with self._condition:
            try:
                self._condition.wait_for(future.done, timeout_s)
            finally:
                if not future.done():
                    with self._update_state() as state:
                        detail = f"nothing was signed {self._describe_delay(timeout_s)}"
                        state.drop_provisional(payment.key, WalletError("not_sent", detail))
            if not future.done():
                raise WalletError("timeout", f"not finished {self._describe_delay(timeout_s)}")
        return future.result()

    def enqueue(self, payments: Sequence[Payment]) -> list[Future[Receipt]]:
        """Durably queues all of `payments` or none. They never expire, and cannot be cancelled."""
        return self._add_payments(list(payments), is_provisional=False)

    def synchronize(self, timeout_s: float | None = None) -> Progress:
        """Waits until no payment is unfinished and the proven balance is fresh."""
        self._wait_until(lambda: self._state.count_unfinished() == 0, timeout_s)
        with self._update_state():
            number = self._requested_query = self._requested_query + 1
        header = self._state.header
        self._wait_until(lambda: self._completed_query >= number or header.needs_restore, timeout_s)
        if (progress := self.get_progress()).needs_restore:
            raise WalletError("needs_restore", "the wallet is an outdated copy or an imported key")
        return progress

    def restore(self, *, accept_quorum: bool = False, timeout_s: float | None = None) -> Progress:
        """Finds the account's sequence, and completes a transfer that a validator has locked.

        It needs a signed reply from every validator. `accept_quorum` is the user's confirmation to
        go on with fewer, which may miss a pending transfer. Then it fetches what other copies paid
        from the indexers, and succeeds even if `missing_transfer_count` stays above 0.
        """
        with self._update_state():
            self._restore_policy = "quorum" if accept_quorum else "all_validators"
        self._wait_until(lambda: not (self._restore_policy or self._import_deadline), timeout_s)
        if (progress := self.get_progress()).needs_restore:
            detail = "a validator did not answer, and may know a pending transfer"
            raise WalletError("restore_unconfirmed", detail)
        return progress

    def confirm_repeats(self, keys: Sequence[str]) -> None:
        """Exempts these idempotency keys from `possible_repeat`. The exemption is not stored."""
        if isinstance(keys, str):
            raise FormatError("keys is one str, expected a sequence of idempotency keys")
        confirmed_keys = set(keys)
        with self._update_state() as state:
            state.confirmed_keys |= confirmed_keys

    def accept_missing_history(self) -> None:
        """Forgets the missing transfers for good, at the risk of repeating their payments."""
        with self._update_state() as state:
            state.header.missing_ranges = ()

    def receive_certificate(
        self, certificate: AnyCertificate, timeout_s: float | None = None
    ) -> None:
        """Stores the certificate of a payment to this account, and waits until it is delivered."""
        certificate.verify(self._client.network)
        with self._update_state() as state:
            state.receive_certificate(certificate)
        self.deliver_certificates(timeout_s)

    def deliver_certificates(self, timeout_s: float | None = None) -> None:
        """Waits until a quorum has applied every certificate. Call it before exiting."""
        with self._update_state():
            self._delivery_time = 0.0
        self._wait_until(lambda: self._state.count_undelivered() == 0, timeout_s)

    def get_progress(self) -> Progress:
        with self._update_state() as state:
            return Progress(
                state.header.next_sequence,
                state.header.proven_balance,
                state.count_unfinished(),
                state.count_undelivered(),
                state.header.needs_restore,
                self._retry_reason,
                state.count_missing_transfers(),
            )

    def close(self) -> None:
        """Waits for the request in flight and closes the store. Unfinished payments stay queued."""
        self._stop(WalletError("stopped", "the wallet is closed"))
        self._worker.join()
        self._store.close()

    def _add_payments(self, payments: list[Payment], is_provisional: bool) -> list[Future[Receipt]]:
        futures = []
        with self._update_state() as state:
            results = state.enqueue_payments(payments, is_provisional=is_provisional)
            for payment, result in zip(payments, results, strict=True):
                future: Future[Receipt] = Future()
                future.set_running_or_notify_cancel()
                if result is None:
                    future = self._futures.setdefault(payment.key, future)
                else:
                    _settle_future(future, result)
                futures.append(future)
        return futures

    @contextmanager
    def _update_state(self) -> Iterator[WalletState]:
        """Holds the lock, and commits before any change is visible outside.

        The package's own exceptions precede any change. After another, the state in memory may
        differ from the store, so the wallet stops.
        """
        with self._condition:
            if self._stop_reason:
                raise self._stop_reason
            try:
                yield self._state
            except BaseException as error:
                is_corrupt = isinstance(error, WalletError) and error.code == "corrupt_store"
                if is_corrupt or not isinstance(error, QuorumPayError):
                    self._stop(error)
                raise
            try:
                results = self._state.commit()
            except BaseException as error:
                raise self._stop(error) from None
            for key, result in results:
                if future := self._futures.pop(key, None):
                    _settle_future(future, result)
            self._condition.notify_all()

    def _stop(self, cause: BaseException) -> WalletError:
        reason = cause if isinstance(cause, WalletError) else WalletError("stopped", repr(cause))
        with self._condition:
            self._stop_reason = self._stop_reason or reason
            while self._futures:
                _settle_future(self._futures.popitem()[1], self._stop_reason)
            self._condition.notify_all()
            return self._stop_reason

    def _wait_until(self, is_done: Callable[[], bool], timeout_s: float | None) -> None:
        with self._condition:
            if not self._condition.wait_for(lambda: self._stop_reason or is_done(), timeout_s):
                raise WalletError("timeout", f"not finished {self._describe_delay(timeout_s)}")
            if self._stop_reason:
                raise self._stop_reason

    def _describe_delay(self, timeout_s: float | None) -> str:
        return f"in {timeout_s} s: {self._retry_reason or 'no gateway has answered yet'}"

    def _run_worker(self) -> None:
        try:
            while True:
                action = self._wait_for_action()
                try:
                    action()
                except GatewayError as error:
                    self._schedule_retry(error)
        except Exception as error:
            self._stop(error)

    def _wait_for_action(self) -> Callable[[], None]:
        with self._condition:
            while not self._stop_reason:
                now, state = time.monotonic(), self._state
                needs_query = self._completed_query < self._requested_query
                has_work = not state.header.needs_restore and (
                    needs_query or state.count_unfinished()
                )
                schedule = []
                if state.count_undelivered():
                    schedule.append((self._delivery_time, self._deliver_certificates))
                if has_work or self._restore_policy:
                    schedule.append((self._retry_time, self._advance_queue))
                if self._import_deadline:
                    schedule.append((self._import_time, self._import_transfer))
                for due_time, action in schedule:
                    if due_time <= now:
                        return action
                self._condition.wait(min((entry[0] - now for entry in schedule), default=None))
            raise self._stop_reason

    def _schedule_retry(self, error: GatewayError) -> None:
        with self._update_state():
            self._retry_reason = error
            self._retry_time = time.monotonic() + max(self._retry_delay_s, error.retry_after_s)
            self._retry_delay_s = min(2 * self._retry_delay_s, _MAX_RETRY_DELAY_S)

    def _advance_queue(self) -> None:
        with self._update_state() as state:
            if state.pending is None and self._completed_query == self._requested_query:
                state.sign_funded_payments()
                self._is_submission_due = True
            signed = state.pending if self._is_submission_due else None
            self._is_submission_due = signed is None
        if signed is None:
            return self._query_state()
        try:
            certificate = self._client.submit_transfer(signed)
        except SupersededError as superseded:
            certificate = superseded.certificate
        with self._update_state() as state:
            state.record_certificate(certificate)
            self._retry_reason, self._retry_delay_s = None, _MIN_RETRY_DELAY_S
            if not state.received:
                self._delivery_time = time.monotonic() + _DELIVERY_DELAY_S
        return None

    def _query_state(self) -> None:
        with self._update_state() as state:
            sequence, queue_end = state.header.next_sequence, state.header.queue_end
            provisional = dict(state.provisional)
            number, policy = self._requested_query, self._restore_policy
        balances = []

        def query_gateway(gateway: Gateway) -> None:
            accounts = gateway.read_signed_accounts(self._key.public_key, sequence)
            report = gateway.query_slot(self._key, sequence)
            with self._update_state():
                balance = self._apply_verified_state(state, accounts, report)
            if balance is not None:
                balances.append(balance)
                open_count = report.unlocked_count + report.gap_count
                if policy and open_count < len(self._client.network.validator_keys):
                    raise GatewayError("incomplete", f"only {open_count} validators have no lock")

        try:
            self._client.try_gateways(self._key.public_key, query_gateway)
            is_restored = policy is not None
        except GatewayError:
            if not balances:
                raise
            is_restored = policy == "quorum"
        with self._update_state():
            if state.pending or state.header.next_sequence != sequence:
                return
            state.record_balance(max(balances), queue_end, provisional)
            self._completed_query = number
            self._retry_reason, self._retry_delay_s = None, _MIN_RETRY_DELAY_S
            if is_restored:
                state.header.needs_restore = False
                self._reset_import_deadline()
            if policy == self._restore_policy:
                self._restore_policy = None

    def _apply_verified_state(
        self, state: WalletState, accounts: list[Account], report: SlotReport
    ) -> int | None:
        """Records what other copies did. Returns the proven balance, unless the slot is in use."""
        network, sequence = self._client.network, state.header.next_sequence
        # At least one of the f + 1 highest values is an honest validator's.
        sequences = sorted((account.next_sequence for account in accounts), reverse=True)
        # The pending transfer may have used one sequence, and its resubmission will tell.
        if sequences[network.max_faulty] > sequence + (state.pending is not None):
            state.skip_to_sequence(sequences[network.max_faulty])
            return None
        state.adopt_locked_transfers(report.transfers)
        if state.pending:
            return None
        balances = [account.balance for account in accounts if account.next_sequence == sequence]
        if min(len(balances), report.unlocked_count) < network.quorum:
            detail = f"fewer than a quorum of validators are unlocked at sequence {sequence}"
            raise GatewayError("sequence_not_reached", detail)
        return sorted(balances, reverse=True)[network.max_faulty]

    def _reset_import_deadline(self) -> None:
        has_work = self._state.header.missing_ranges and self._client.network.indexer_urls
        self._import_deadline = time.monotonic() + _IMPORT_TIMEOUT_S if has_work else None

    def _import_transfer(self) -> None:
        with self._update_state() as state:
            if not state.header.missing_ranges:
                self._import_deadline = None
                return
            sequence = state.header.missing_ranges[0][0]
        try:
            certificate = self._client.fetch_certificate(self._key, sequence)
        except GatewayError as error:
            with self._update_state():
                now = time.monotonic()
                self._retry_reason, self._import_time = error, now + _IMPORT_RETRY_DELAY_S
                if self._import_deadline and now > self._import_deadline:
                    self._import_deadline = None
        else:
            with self._update_state():
                state.record_missing_transfer(certificate.transfer)
                self._retry_reason = None
                self._reset_import_deadline()

    def _deliver_certificates(self) -> None:
        """A failure delays neither the other certificates nor the queue."""
        with self._update_state() as state:
            certificates = state.read_undelivered()
        for certificate in certificates:
            try:
                self._client.submit_certificate(certificate)
            except GatewayError as error:
                with self._update_state():
                    self._retry_reason = error
                    self._delivery_time = time.monotonic() + _DELIVERY_DELAY_S
            else:
                with self._update_state():
                    state.record_delivery(certificate.get_slot())


def _settle_future(future: Future[Receipt], result: Result) -> None:
    if isinstance(result, Receipt):
        future.set_result(result)
    else:
        future.set_exception(result)
