"""An event loop that never sleeps, and whose callbacks belong to processes that can be frozen.

Several processes share the loop. A callback belongs to the process in whose context it was
scheduled, so production code needs no hooks to be frozen or killed.
"""

import asyncio
import contextvars
import random
import selectors

_TURN_SECONDS = 20e-6  # so that code which polls in a loop still lets time pass

current = contextvars.ContextVar("process", default=None)


class Process:
    def __init__(self, host):
        self.host = host
        self.frozen = self.dead = False
        self.thawed_at = 0.0
        self.signals = {}
        self._deferred = []
        self._context = contextvars.Context()
        self._context.run(current.set, self)

    def call(self, function, *arguments):
        """Have the process call this, as soon as it is running."""
        asyncio.get_running_loop().call_soon(function, *arguments, context=self._context)

    def spawn(self, work):
        return asyncio.get_running_loop().create_task(work, context=self._context.copy())

    def thaw(self):
        self.frozen, self.thawed_at = False, asyncio.get_running_loop().time()
        deferred, self._deferred = self._deferred, []
        for callback in deferred:
            asyncio.get_running_loop().call_soon(callback, context=callback.context)


class _Callback:
    __slots__ = ("arguments", "context", "function", "handle")

    def __init__(self, function, arguments, context):
        self.function, self.arguments = function, arguments
        self.context = contextvars.copy_context() if context is None else context

    def __call__(self):
        process = current.get()
        if process is not None and (process.frozen or process.dead):
            process._deferred.append(self)
        elif not self.handle.cancelled():
            self.function(*self.arguments)


class _Clock(selectors.SelectSelector):
    now = 1000.0

    def select(self, timeout=None):
        if timeout is None:
            raise TimeoutError("everything is waiting, and no timer is set")
        self.now += max(timeout, _TURN_SECONDS)
        return []


class VirtualLoop(asyncio.SelectorEventLoop):
    def __init__(self, seed):
        self._clock = _Clock()
        super().__init__(self._clock)
        self.rng = random.Random(f"loop {seed}")
        self.escaped = []  # what callbacks raised, and tasks that nobody waited for
        self._buried = []
        super().set_exception_handler(lambda _, info: self.escaped.append(info))

    def time(self):
        return self._clock.now

    def call_soon(self, callback, *args, context=None):
        owned = _Callback(callback, args, context)
        owned.handle = super().call_soon(owned, context=owned.context)
        return owned.handle

    call_soon_threadsafe = call_soon

    def call_at(self, when, callback, *args, context=None):
        owned = _Callback(callback, args, context)
        owned.handle = super().call_at(when, owned, context=owned.context)
        return owned.handle

    def create_task(self, coro, *, context=None, **options):
        task = super().create_task(coro, context=context, **options)
        task.process = context.get(current) if context else current.get()
        return task

    def bury(self, process):
        """A dead process runs nothing more, so the collector must not unwind its tasks."""
        process.dead = True
        self._buried += [task for task in asyncio.all_tasks(self) if task.process is process]

    def run_in_executor(self, executor, func, *args):
        """A thread's work is done on the loop, between delays that the seed decides."""

        async def later():
            await asyncio.sleep(self.rng.choice([0, 0.001, 0.05]))
            result = func(*args)
            await asyncio.sleep(self.rng.choice([0, 0, 0.01]))
            return result

        return self.create_task(later())

    def add_signal_handler(self, sig, callback, *args):
        current.get().signals[sig] = callback

    def set_exception_handler(self, handler):
        """A process that recovers from its own bug would hide it from the test."""

    def complete(self, work, tidy=lambda: None):
        """Run it, and then unwind every process, the dead and the frozen too."""
        try:
            outcome = self.run_until_complete(work)
            escaped = list(self.escaped)
        finally:
            for task in asyncio.all_tasks(self):
                self._unwind(task)
            tidy()
            self.close()
        for info in escaped:
            raise AssertionError(info["message"], info.get("task")) from info.get("exception")
        return outcome

    @staticmethod
    def _unwind(task):
        # The collector would otherwise do this at any moment, in the middle of another test.
        task._log_destroy_pending = False
        for _ in range(10):
            try:
                task.get_coro().throw(asyncio.CancelledError())
            except BaseException:
                return
