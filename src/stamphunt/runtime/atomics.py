"""Atomic access to 64-bit words that processes share, for Numba kernels. Pointers are integers."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.extending import intrinsic

_WORD = ir.IntType(64)
_WORD_POINTER = _WORD.as_pointer()


def _define_pointer(_context: Any, array: Any, index: Any) -> Any:
    def generate(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        data = context.make_array(array)(context, builder, arguments[0]).data
        return builder.ptrtoint(builder.gep(data, [arguments[1]]), _WORD)

    return types.int64(array, types.int64), generate


def _define_load(_context: Any, pointer: Any) -> Any:
    def generate(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        builder.fence("acquire")  # also orders the preceding plain loads before this one
        return builder.load_atomic(builder.inttoptr(arguments[0], _WORD_POINTER), "seq_cst", 8)

    return types.int64(types.int64), generate


def _create_store(ordering: str) -> Any:
    def define_store(_context: Any, pointer: Any, value: Any) -> Any:
        def generate(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
            word = builder.inttoptr(arguments[0], _WORD_POINTER)
            builder.store_atomic(arguments[1], word, ordering, 8)
            return context.get_dummy_value()

        return types.void(types.int64, types.int64), generate

    return intrinsic(define_store)


def _define_compare_and_swap(_context: Any, pointer: Any, expected: Any, value: Any) -> Any:
    def generate(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        word = builder.inttoptr(arguments[0], _WORD_POINTER)
        return builder.extract_value(builder.cmpxchg(word, *arguments[1:], "seq_cst"), 1)

    return types.boolean(types.int64, types.int64, types.int64), generate


get_pointer: Any = intrinsic(_define_pointer)  # (contiguous array, index)
load_word: Any = intrinsic(_define_load)
store_word: Any = _create_store("seq_cst")
publish_word: Any = _create_store("release")  # cheaper, but a later load may overtake it
compare_and_swap: Any = intrinsic(_define_compare_and_swap)
