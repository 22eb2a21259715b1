"""Reads and encodes block files of version 1 that have only a metadata block."""

import ctypes
import struct


def compute_checksum(content):
    hash_function = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    hash_function.restype = ctypes.c_uint64
    return struct.pack("<Q", hash_function(content, ctypes.c_size_t(len(content))))


def read_metadata(path):
    return path.read_bytes()[12:-48]


def encode_metadata_file(kind, metadata):
    checksum = compute_checksum(metadata)
    trailer = struct.pack("<8sQ8sII", kind, 0, compute_checksum(checksum), 1, 2)
    return (checksum + struct.pack("<I", len(metadata)) + metadata +
            checksum + trailer + compute_checksum(trailer))
