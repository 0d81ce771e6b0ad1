"""Numba decorators and intrinsics for the judge and its index."""

import zlib
from collections.abc import Callable
from pathlib import Path
from types import ModuleType
from typing import Any, TypeVar, cast

import numpy as np
from llvmlite import ir
from numba import njit, types
from numba.core import cgutils
from numba.extending import intrinsic, register_jitable

Function = TypeVar("Function", bound=Callable[..., Any])

# An int64 pointer. Unlike an array it is one argument and has no negative-index check.
Words = Any

_HASH_MULTIPLIER = np.uint64(0x2545F4914F6CDD1D)
_intrinsic = cast(Callable[[Any], Any], intrinsic)


def kernel(function: Function, releases_gil: bool = False) -> Function:
    """Compile a function that Python calls, and cache it on disk.

    Numba invalidates its cache only if the function's own file changes. So the cached name gets a
    checksum of this module and of the stamphunt modules that the function's module imports by name.
    """
    paths = {__file__} | {
        str(value.__file__)
        for value in function.__globals__.values()
        if isinstance(value, ModuleType) and value.__name__.startswith("stamphunt.")
    }
    checksum = zlib.crc32(b"".join(Path(path).read_bytes() for path in sorted(paths)))
    function.__qualname__ += f"_{checksum:08x}"
    return cast(
        Function, cast(Any, njit)(cache=True, no_cfunc_wrapper=True, nogil=releases_gil)(function)
    )


def concurrent_kernel(function: Function) -> Function:
    """Like `kernel`, but other threads run meanwhile."""
    return kernel(function, releases_gil=True)


def subroutine(function: Function) -> Function:
    """Compile a function that only compiled code calls. It must not allocate arrays."""
    decorate = cast(Any, register_jitable)(no_cfunc_wrapper=True, _nrt=False, forceinline=True)
    return cast(Function, decorate(function))


def checking_subroutine(function: Function) -> Function:
    """Like `subroutine`, for a function that raises exceptions. It is not inlined."""
    return cast(Function, cast(Any, register_jitable)(no_cfunc_wrapper=True)(function))


@_intrinsic
def get_words(_context: Any, array: Any) -> Any:
    """Return a pointer to the data of a contiguous int64 array, which must outlive it."""

    def generate(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        return context.make_array(array)(context, builder, arguments[0]).data

    return cast(Any, types).CPointer(types.int64)(array), generate


@_intrinsic
def get_words_at(_context: Any, _memory_address: Any) -> Any:
    """Like `get_words`, for the `ctypes.data` of an array."""
    words = cast(Any, types).CPointer(types.int64)

    def generate(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        return builder.inttoptr(arguments[0], context.get_value_type(words))

    return words(types.int64), generate


@_intrinsic
def view_memory(_context: Any, _memory_address: Any, _length: Any, dtype: Any) -> Any:
    """Return the contiguous array with this `ctypes.data`, which must outlive the result."""
    array_type = cast(Any, types).Array(dtype.dtype, 1, "C")

    def generate(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        array, item = context.make_array(array_type)(context, builder), array_type.dtype
        size = context.get_constant(types.intp, context.get_abi_sizeof(context.get_data_type(item)))
        data = builder.inttoptr(arguments[0], array.data.type)
        context.populate_array(
            array, data=data, shape=[arguments[1]], strides=[size], itemsize=size, meminfo=None
        )
        return array._getvalue()

    return array_type(types.int64, types.int64, dtype), generate


@_intrinsic
def prefetch_word(_context: Any, words: Any, _index: Any) -> Any:
    """Start loading `words[index]` into the processor's cache."""

    def generate(_context: Any, builder: Any, _signature: Any, arguments: Any) -> None:
        integer, pointer = ir.IntType(32), cast(Any, cgutils).voidptr_t
        function = builder.module.declare_intrinsic(
            "llvm.prefetch", [pointer], ir.FunctionType(ir.VoidType(), [pointer, *[integer] * 3])
        )
        address = builder.bitcast(builder.gep(arguments[0], [arguments[1]]), pointer)
        builder.call(function, [address, integer(0), integer(3), integer(1)])

    return types.void(words, types.int64), generate


@subroutine
def hash_word(word: int) -> int:
    """Return a non-negative hash. It is computed unsigned: signed overflow is undefined."""
    mixed = np.uint64(word)
    mixed = (mixed ^ mixed >> np.uint64(32)) * _HASH_MULTIPLIER
    mixed = (mixed ^ mixed >> np.uint64(29)) * _HASH_MULTIPLIER
    return int(np.int64((mixed ^ mixed >> np.uint64(32)) >> np.uint64(1)))
