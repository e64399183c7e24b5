// Written by `worldkeep generate`. Do not edit.

#pragma once

#include "worldkeep.h"

// For `bindings` in the client's options.
static const uint8_t game_bindings[] = {
    20,0,1,35,1,1,63,2,30,111,114,100,101,114,58,115,104,97,112,101,58,40,51,54,56,51,53,100,48,97,53,99,
    54,55,100,100,57,57,41,30,111,114,100,101,114,58,115,104,97,112,101,58,40,53,97,52,100,98,53,48,97,56,53,101,
    52,51,98,48,54,41,5,116,114,97,100,101,0,3,2,97,116,18,5,80,111,105,110,116,2,1,120,7,1,121,7,5,
    109,97,116,99,104,4,5,115,104,97,112,101,19,5,83,104,97,112,101,7,1,35,1,1,17,1,9,0,0,0,0,0,
    0,0,0,0,0,0,0,0,0,0,4,78,111,110,101,18,0,0,3,68,111,116,18,5,80,111,105,110,116,2,1,120,
    9,1,121,9,1,35,1,1,17,1,255,255,255,255,255,255,255,255,255,255,255,255,255,255,255,255,4,80,97,105,114,18,
    0,2,1,48,1,1,49,11,6,83,105,110,103,108,101,18,0,1,1,48,4,5,66,111,120,101,100,18,0,1,4,116,
    121,112,101,0,6,78,117,109,98,101,114,1,1,35,2,1,17,1,11,0,0,0,0,0,0,0,0,0,0,0,0,0,
    0,0,4,1,1,7,85,110,107,110,111,119,110,18,0,0,2,0,1,0,1,1,6,111,112,116,105,111,110,0,11,2,
    105,100,12,5,109,97,121,98,101,16,16,1,4,103,114,105,100,17,17,16,8,4,110,105,110,101,18,0,9,1,48,1,
    1,49,1,1,50,1,1,51,1,1,52,1,1,53,1,1,54,1,1,55,1,1,56,1,5,108,111,111,115,101,18,0,
    1,5,115,105,110,99,101,13,6,109,97,114,107,101,114,18,3,86,101,99,0,9,95,95,112,114,111,116,111,95,95,14,
    4,109,111,111,100,19,4,77,111,111,100,2,1,35,1,3,5,1,3,111,108,100,7,85,110,107,110,111,119,110,18,0,
    0,1,35,1,4,1,1,14,85,110,107,110,111,119,110,86,97,114,105,97,110,116,18,0,0,4,100,101,101,100,19,4,
    68,101,101,100,2,1,35,1,3,5,1,3,111,108,100,7,85,110,107,110,111,119,110,18,0,1,1,35,2,2,6,1,
    4,3,34,92,255,3,5,1,3,111,108,100,4,110,97,109,101,12,1,35,1,4,1,1,14,85,110,107,110,111,119,110,
    86,97,114,105,97,110,116,18,0,0,4,102,108,97,103,19,4,70,108,97,103,4,1,35,1,1,17,1,255,255,255,255,
    255,255,255,255,0,0,0,0,0,0,0,0,5,70,105,114,115,116,18,0,0,1,35,1,1,17,1,1,0,0,0,0,
    0,0,0,0,0,0,0,0,0,0,0,6,78,117,109,98,101,114,18,0,0,9,95,95,112,114,111,116,111,95,95,18,
    0,0,1,35,2,1,17,1,3,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,4,1,1,7,85,110,107,110,
    111,119,110,18,0,0,4,100,101,98,116,19,4,68,101,98,116,4,5,70,105,114,115,116,18,0,0,1,35,1,1,17,
    1,0,0,0,0,0,255,255,255,255,255,255,255,255,255,255,255,6,78,117,109,98,101,114,18,0,0,1,35,1,1,17,
    1,5,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,9,95,95,112,114,111,116,111,95,95,18,0,0,1,35,
    2,1,17,1,6,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,4,1,1,7,85,110,107,110,111,119,110,18,
    0,0,1,0,0,1,2,7,51,100,95,112,105,110,103,1,1,3,119,104,111,15,0,0,1,3,11,99,111,110,115,116,
    114,117,99,116,111,114,0,1,11,99,111,110,115,116,114,117,99,116,111,114,3,1,0,0,1,4,5,108,111,98,98,121,
    0,5,4,115,101,108,102,3,4,109,111,100,101,19,4,77,111,100,101,4,3,49,118,49,18,0,0,4,95,49,118,49,
    18,0,0,4,115,101,108,102,18,0,2,1,120,9,1,121,9,1,35,1,4,1,1,7,85,110,107,110,111,119,110,18,
    0,0,2,116,111,18,0,2,1,120,9,1,121,9,4,108,111,111,116,18,0,2,1,48,3,1,35,2,2,3,1,1,
    0,3,5,1,3,111,108,100,1,49,12,4,111,110,108,121,18,4,79,110,108,121,1,1,48,1,1,0,0,1,9,9,
    119,111,114,108,100,107,101,101,112,0,16,5,118,97,108,117,101,3,5,86,97,108,117,101,3,9,116,111,95,115,116,114,
    105,110,103,3,1,95,3,1,48,3,5,105,116,101,109,48,3,5,99,108,97,115,115,3,6,115,121,115,116,101,109,3,
    6,116,97,98,108,101,115,3,3,97,108,108,3,5,99,97,108,108,115,3,4,103,97,109,101,3,3,115,100,107,3,7,
    118,97,108,117,101,95,95,3,5,117,110,105,111,110,19,5,86,97,108,117,101,16,5,118,97,108,117,101,1,5,86,97,
    108,117,101,1,9,116,111,95,115,116,114,105,110,103,1,1,95,1,1,48,1,5,105,116,101,109,48,1,5,99,108,97,
    115,115,1,6,115,121,115,116,101,109,1,6,116,97,98,108,101,115,1,3,97,108,108,1,5,99,97,108,108,115,1,4,
    103,97,109,101,1,3,115,100,107,1,7,118,97,108,117,101,95,95,1,6,73,110,108,105,110,101,18,0,14,5,118,97,
    108,117,101,19,6,67,111,100,101,99,115,15,5,118,97,108,117,101,18,0,0,5,86,97,108,117,101,18,0,0,9,116,
    111,95,115,116,114,105,110,103,18,0,0,1,95,18,0,0,1,48,18,0,0,5,105,116,101,109,48,18,0,0,5,99,
    108,97,115,115,18,0,0,6,115,121,115,116,101,109,18,0,0,6,116,97,98,108,101,115,18,0,0,3,97,108,108,18,
    0,0,5,99,97,108,108,115,18,0,0,4,103,97,109,101,18,0,0,3,115,100,107,18,0,0,7,118,97,108,117,101,
    95,95,18,0,0,1,35,1,4,1,1,7,85,110,107,110,111,119,110,18,0,0,5,86,97,108,117,101,19,6,67,111,
    100,101,99,115,15,5,118,97,108,117,101,18,0,0,5,86,97,108,117,101,18,0,0,9,116,111,95,115,116,114,105,110,
    103,18,0,0,1,95,18,0,0,1,48,18,0,0,5,105,116,101,109,48,18,0,0,5,99,108,97,115,115,18,0,0,
    6,115,121,115,116,101,109,18,0,0,6,116,97,98,108,101,115,18,0,0,3,97,108,108,18,0,0,5,99,97,108,108,
    115,18,0,0,4,103,97,109,101,18,0,0,3,115,100,107,18,0,0,7,118,97,108,117,101,95,95,18,0,0,1,35,
    1,4,1,1,7,85,110,107,110,111,119,110,18,0,0,9,116,111,95,115,116,114,105,110,103,19,6,67,111,100,101,99,
    115,15,5,118,97,108,117,101,18,0,0,5,86,97,108,117,101,18,0,0,9,116,111,95,115,116,114,105,110,103,18,0,
    0,1,95,18,0,0,1,48,18,0,0,5,105,116,101,109,48,18,0,0,5,99,108,97,115,115,18,0,0,6,115,121,
    115,116,101,109,18,0,0,6,116,97,98,108,101,115,18,0,0,3,97,108,108,18,0,0,5,99,97,108,108,115,18,0,
    0,4,103,97,109,101,18,0,0,3,115,100,107,18,0,0,7,118,97,108,117,101,95,95,18,0,0,1,35,1,4,1,
    1,7,85,110,107,110,111,119,110,18,0,0,1,95,19,6,67,111,100,101,99,115,15,5,118,97,108,117,101,18,0,0,
    5,86,97,108,117,101,18,0,0,9,116,111,95,115,116,114,105,110,103,18,0,0,1,95,18,0,0,1,48,18,0,0,
    5,105,116,101,109,48,18,0,0,5,99,108,97,115,115,18,0,0,6,115,121,115,116,101,109,18,0,0,6,116,97,98,
    108,101,115,18,0,0,3,97,108,108,18,0,0,5,99,97,108,108,115,18,0,0,4,103,97,109,101,18,0,0,3,115,
    100,107,18,0,0,7,118,97,108,117,101,95,95,18,0,0,1,35,1,4,1,1,7,85,110,107,110,111,119,110,18,0,
    0,1,48,19,6,67,111,100,101,99,115,15,5,118,97,108,117,101,18,0,0,5,86,97,108,117,101,18,0,0,9,116,
    111,95,115,116,114,105,110,103,18,0,0,1,95,18,0,0,1,48,18,0,0,5,105,116,101,109,48,18,0,0,5,99,
    108,97,115,115,18,0,0,6,115,121,115,116,101,109,18,0,0,6,116,97,98,108,101,115,18,0,0,3,97,108,108,18,
    0,0,5,99,97,108,108,115,18,0,0,4,103,97,109,101,18,0,0,3,115,100,107,18,0,0,7,118,97,108,117,101,
    95,95,18,0,0,1,35,1,4,1,1,7,85,110,107,110,111,119,110,18,0,0,5,105,116,101,109,48,19,6,67,111,
    100,101,99,115,15,5,118,97,108,117,101,18,0,0,5,86,97,108,117,101,18,0,0,9,116,111,95,115,116,114,105,110,
    103,18,0,0,1,95,18,0,0,1,48,18,0,0,5,105,116,101,109,48,18,0,0,5,99,108,97,115,115,18,0,0,
    6,115,121,115,116,101,109,18,0,0,6,116,97,98,108,101,115,18,0,0,3,97,108,108,18,0,0,5,99,97,108,108,
    115,18,0,0,4,103,97,109,101,18,0,0,3,115,100,107,18,0,0,7,118,97,108,117,101,95,95,18,0,0,1,35,
    1,4,1,1,7,85,110,107,110,111,119,110,18,0,0,5,99,108,97,115,115,19,6,67,111,100,101,99,115,15,5,118,
    97,108,117,101,18,0,0,5,86,97,108,117,101,18,0,0,9,116,111,95,115,116,114,105,110,103,18,0,0,1,95,18,
    0,0,1,48,18,0,0,5,105,116,101,109,48,18,0,0,5,99,108,97,115,115,18,0,0,6,115,121,115,116,101,109,
    18,0,0,6,116,97,98,108,101,115,18,0,0,3,97,108,108,18,0,0,5,99,97,108,108,115,18,0,0,4,103,97,
    109,101,18,0,0,3,115,100,107,18,0,0,7,118,97,108,117,101,95,95,18,0,0,1,35,1,4,1,1,7,85,110,
    107,110,111,119,110,18,0,0,6,115,121,115,116,101,109,19,6,67,111,100,101,99,115,15,5,118,97,108,117,101,18,0,
    0,5,86,97,108,117,101,18,0,0,9,116,111,95,115,116,114,105,110,103,18,0,0,1,95,18,0,0,1,48,18,0,
    0,5,105,116,101,109,48,18,0,0,5,99,108,97,115,115,18,0,0,6,115,121,115,116,101,109,18,0,0,6,116,97,
    98,108,101,115,18,0,0,3,97,108,108,18,0,0,5,99,97,108,108,115,18,0,0,4,103,97,109,101,18,0,0,3,
    115,100,107,18,0,0,7,118,97,108,117,101,95,95,18,0,0,1,35,1,4,1,1,7,85,110,107,110,111,119,110,18,
    0,0,6,116,97,98,108,101,115,19,6,67,111,100,101,99,115,15,5,118,97,108,117,101,18,0,0,5,86,97,108,117,
    101,18,0,0,9,116,111,95,115,116,114,105,110,103,18,0,0,1,95,18,0,0,1,48,18,0,0,5,105,116,101,109,
    48,18,0,0,5,99,108,97,115,115,18,0,0,6,115,121,115,116,101,109,18,0,0,6,116,97,98,108,101,115,18,0,
    0,3,97,108,108,18,0,0,5,99,97,108,108,115,18,0,0,4,103,97,109,101,18,0,0,3,115,100,107,18,0,0,
    7,118,97,108,117,101,95,95,18,0,0,1,35,1,4,1,1,7,85,110,107,110,111,119,110,18,0,0,3,97,108,108,
    19,6,67,111,100,101,99,115,15,5,118,97,108,117,101,18,0,0,5,86,97,108,117,101,18,0,0,9,116,111,95,115,
    116,114,105,110,103,18,0,0,1,95,18,0,0,1,48,18,0,0,5,105,116,101,109,48,18,0,0,5,99,108,97,115,
    115,18,0,0,6,115,121,115,116,101,109,18,0,0,6,116,97,98,108,101,115,18,0,0,3,97,108,108,18,0,0,5,
    99,97,108,108,115,18,0,0,4,103,97,109,101,18,0,0,3,115,100,107,18,0,0,7,118,97,108,117,101,95,95,18,
    0,0,1,35,1,4,1,1,7,85,110,107,110,111,119,110,18,0,0,5,99,97,108,108,115,19,6,67,111,100,101,99,
    115,15,5,118,97,108,117,101,18,0,0,5,86,97,108,117,101,18,0,0,9,116,111,95,115,116,114,105,110,103,18,0,
    0,1,95,18,0,0,1,48,18,0,0,5,105,116,101,109,48,18,0,0,5,99,108,97,115,115,18,0,0,6,115,121,
    115,116,101,109,18,0,0,6,116,97,98,108,101,115,18,0,0,3,97,108,108,18,0,0,5,99,97,108,108,115,18,0,
    0,4,103,97,109,101,18,0,0,3,115,100,107,18,0,0,7,118,97,108,117,101,95,95,18,0,0,1,35,1,4,1,
    1,7,85,110,107,110,111,119,110,18,0,0,4,103,97,109,101,19,6,67,111,100,101,99,115,15,5,118,97,108,117,101,
    18,0,0,5,86,97,108,117,101,18,0,0,9,116,111,95,115,116,114,105,110,103,18,0,0,1,95,18,0,0,1,48,
    18,0,0,5,105,116,101,109,48,18,0,0,5,99,108,97,115,115,18,0,0,6,115,121,115,116,101,109,18,0,0,6,
    116,97,98,108,101,115,18,0,0,3,97,108,108,18,0,0,5,99,97,108,108,115,18,0,0,4,103,97,109,101,18,0,
    0,3,115,100,107,18,0,0,7,118,97,108,117,101,95,95,18,0,0,1,35,1,4,1,1,7,85,110,107,110,111,119,
    110,18,0,0,3,115,100,107,19,6,67,111,100,101,99,115,15,5,118,97,108,117,101,18,0,0,5,86,97,108,117,101,
    18,0,0,9,116,111,95,115,116,114,105,110,103,18,0,0,1,95,18,0,0,1,48,18,0,0,5,105,116,101,109,48,
    18,0,0,5,99,108,97,115,115,18,0,0,6,115,121,115,116,101,109,18,0,0,6,116,97,98,108,101,115,18,0,0,
    3,97,108,108,18,0,0,5,99,97,108,108,115,18,0,0,4,103,97,109,101,18,0,0,3,115,100,107,18,0,0,7,
    118,97,108,117,101,95,95,18,0,0,1,35,1,4,1,1,7,85,110,107,110,111,119,110,18,0,0,7,118,97,108,117,
    101,95,95,19,6,67,111,100,101,99,115,15,5,118,97,108,117,101,18,0,0,5,86,97,108,117,101,18,0,0,9,116,
    111,95,115,116,114,105,110,103,18,0,0,1,95,18,0,0,1,48,18,0,0,5,105,116,101,109,48,18,0,0,5,99,
    108,97,115,115,18,0,0,6,115,121,115,116,101,109,18,0,0,6,116,97,98,108,101,115,18,0,0,3,97,108,108,18,
    0,0,5,99,97,108,108,115,18,0,0,4,103,97,109,101,18,0,0,3,115,100,107,18,0,0,7,118,97,108,117,101,
    95,95,18,0,0,1,35,1,4,1,1,7,85,110,107,110,111,119,110,18,0,0,1,35,1,4,1,1,7,85,110,107,
    110,111,119,110,18,0,0,5,110,101,118,101,114,19,8,66,105,110,100,105,110,103,115,1,1,35,1,4,1,1,7,85,
    110,107,110,111,119,110,18,0,0,14,0,1,2,3,4,5,6,7,8,9,10,11,12,13,0,1,10,5,118,97,108,117,
    101,0,1,5,118,97,108,117,101,0,1,0,0,1,11,5,86,97,108,117,101,0,1,5,86,97,108,117,101,0,1,0,
    0,1,12,9,116,111,95,115,116,114,105,110,103,0,1,9,116,111,95,115,116,114,105,110,103,0,1,0,0,1,13,1,
    95,0,1,1,95,0,1,0,0,1,14,1,48,0,1,1,48,0,1,0,0,1,15,5,105,116,101,109,48,0,1,5,
    105,116,101,109,48,0,1,0,0,1,16,5,99,108,97,115,115,0,1,5,99,108,97,115,115,0,1,0,0,1,17,6,
    115,121,115,116,101,109,0,1,6,115,121,115,116,101,109,0,1,0,0,1,18,6,116,97,98,108,101,115,0,1,6,116,
    97,98,108,101,115,0,1,0,0,1,19,3,97,108,108,0,1,3,97,108,108,0,1,0,0,1,20,5,99,97,108,108,
    115,0,1,5,99,97,108,108,115,0,1,0,0,1,21,4,103,97,109,101,0,1,4,103,97,109,101,0,1,0,0,1,
    22,3,115,100,107,0,1,3,115,100,107,0,1,0,0,1,23,7,118,97,108,117,101,95,95,0,1,7,118,97,108,117,
    101,95,95,0,1,0,0,1,18,0,1,35,1,1,53,2,25,111,114,100,101,114,58,58,40,97,49,56,50,56,57,56,
    53,49,49,97,101,51,53,97,56,41,25,111,114,100,101,114,58,58,40,100,102,49,51,54,102,50,56,101,50,53,56,51,
    55,53,98,41,5,116,114,97,100,101,1,2,105,110,5,18,5,84,114,97,100,101,3,2,97,116,18,5,80,111,105,110,
    116,2,1,120,7,1,121,7,5,109,97,116,99,104,4,5,115,104,97,112,101,19,5,83,104,97,112,101,7,1,35,1,
    1,17,1,9,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,4,78,111,110,101,18,0,0,3,68,111,116,18,
    5,80,111,105,110,116,2,1,120,9,1,121,9,1,35,1,1,17,1,255,255,255,255,255,255,255,255,255,255,255,255,255,
    255,255,255,4,80,97,105,114,18,0,2,1,48,1,1,49,11,6,83,105,110,103,108,101,18,0,1,1,48,4,5,66,
    111,120,101,100,18,0,1,4,116,121,112,101,0,6,78,117,109,98,101,114,1,1,35,2,1,17,1,11,0,0,0,0,
    0,0,0,0,0,0,0,0,0,0,0,4,1,1,7,85,110,107,110,111,119,110,18,0,0,11,0,1,5,114,101,115,
    101,116,0,18,0,0,11,1,2,4,116,105,99,107,0,18,0,0,11,2,9,5,111,114,100,101,114,6,1,35,1,2,
    3,1,1,1,5,99,111,117,110,116,3,1,35,1,2,4,1,2,1,7,5,103,117,105,108,100,16,3,1,35,1,2,
    4,1,2,1,4,4,98,97,103,115,17,2,1,35,1,2,3,1,1,0,4,110,111,116,101,11,1,35,1,2,3,1,
    1,0,3,116,105,112,3,4,100,101,101,100,19,4,68,101,101,100,2,1,35,1,3,5,1,3,111,108,100,7,85,110,
    107,110,111,119,110,18,0,1,1,35,2,2,6,1,4,3,34,92,255,3,5,1,3,111,108,100,4,110,97,109,101,12,
    1,35,1,4,1,1,14,85,110,107,110,111,119,110,86,97,114,105,97,110,116,18,0,0,18,0,0,11,0,10,5,118,
    97,108,117,101,1,5,118,97,108,117,101,0,1,11,0,11,5,86,97,108,117,101,1,5,86,97,108,117,101,0,1,11,
    0,12,9,116,111,95,115,116,114,105,110,103,1,9,116,111,95,115,116,114,105,110,103,0,1,11,0,13,1,95,1,1,
    95,0,1,11,0,14,1,48,1,1,48,0,1,11,0,15,5,105,116,101,109,48,1,5,105,116,101,109,48,0,1,11,
    0,16,5,99,108,97,115,115,1,5,99,108,97,115,115,0,1,11,0,17,6,115,121,115,116,101,109,1,6,115,121,115,
    116,101,109,0,1,11,0,18,6,116,97,98,108,101,115,1,6,116,97,98,108,101,115,0,1,11,0,19,3,97,108,108,
    1,3,97,108,108,0,1,11,0,20,5,99,97,108,108,115,1,5,99,97,108,108,115,0,1,11,0,21,4,103,97,109,
    101,1,4,103,97,109,101,0,1,11,0,22,3,115,100,107,1,3,115,100,107,0,1,11,0,23,7,118,97,108,117,101,
    95,95,1,7,118,97,108,117,101,95,95,0,1,11,0,
};

#ifdef __cplusplus
#include "worldkeep.hpp"

namespace game {

static constexpr wk_bytes bindings = {game_bindings, sizeof game_bindings};

struct Point {
    std::int32_t x;
    std::int32_t y;

    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("x", wk_self.x);
        wk_visit("y", wk_self.y);
    }
};

struct PointData {
    float x;
    float y;

    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("x", wk_self.x);
        wk_visit("y", wk_self.y);
    }
};

struct Shape {
    struct None {
        static constexpr const char *wk_name = "None";
        template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &, wk_Visit &) {}
    };
    struct Dot {
        game::PointData value;

        static constexpr const char *wk_name = "Dot";
        template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
            wk_visit(nullptr, wk_self.value);
        }
    };
    struct Pair {
        std::uint8_t item0;
        std::string item1;

        static constexpr const char *wk_name = "Pair";
        template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
            wk_visit("0", wk_self.item0);
            wk_visit("1", wk_self.item1);
        }
    };
    struct Single {
        std::tuple<std::uint64_t> value;

        static constexpr const char *wk_name = "Single";
        template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
            wk_visit(nullptr, wk_self.value);
        }
    };
    struct Boxed {
        bool type;

        static constexpr const char *wk_name = "Boxed";
        template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
            wk_visit("type", wk_self.type);
        }
    };
    struct Number {
        std::uint8_t value;

        static constexpr const char *wk_name = "Number";
        template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
            wk_visit(nullptr, wk_self.value);
        }
    };
    struct Unknown {
        static constexpr const char *wk_name = "Unknown";
        template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &, wk_Visit &) {}
    };

    using wk_union = std::variant<None, Dot, Pair, Single, Boxed, Number, Unknown>;
    wk_union value;
};

struct Nine {
    std::uint8_t item0;
    std::uint8_t item1;
    std::uint8_t item2;
    std::uint8_t item3;
    std::uint8_t item4;
    std::uint8_t item5;
    std::uint8_t item6;
    std::uint8_t item7;
    std::uint8_t item8;

    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("0", wk_self.item0);
        wk_visit("1", wk_self.item1);
        wk_visit("2", wk_self.item2);
        wk_visit("3", wk_self.item3);
        wk_visit("4", wk_self.item4);
        wk_visit("5", wk_self.item5);
        wk_visit("6", wk_self.item6);
        wk_visit("7", wk_self.item7);
        wk_visit("8", wk_self.item8);
    }
};

struct Loose {
    wk::Timestamp since;

    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("since", wk_self.since);
    }
};

struct VecData {
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &, wk_Visit &) {}
};

enum class Mood : int32_t {
    Unknown = 0,
    UnknownVariant = 1,
};

constexpr std::array<wk::Variant<Mood>, 2> wk_variants(Mood) {
    return {{
        {Mood::Unknown, "Unknown"},
        {Mood::UnknownVariant, "UnknownVariant"},
    }};
}

struct wk_Deed {
    struct Unknown {
        wk::Bytes name = wk::detail::from_encoding<wk::Bytes>({3,34,92,255});

        static constexpr const char *wk_name = "Unknown";
        template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
            wk_visit("name", wk_self.name);
        }
    };
    struct UnknownVariant {
        static constexpr const char *wk_name = "UnknownVariant";
        template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &, wk_Visit &) {}
    };
};

struct Deed {
    using Unknown = wk_Deed::Unknown;
    using UnknownVariant = wk_Deed::UnknownVariant;

    using wk_union = std::variant<Unknown, UnknownVariant>;
    wk_union value;
};

enum class Flag : uint64_t {
    First = 18446744073709551615u,
    Number = 1,
    Proto = 2,
    Unknown = 3,
};

constexpr std::array<wk::Variant<Flag>, 4> wk_variants(Flag) {
    return {{
        {Flag::First, "First"},
        {Flag::Number, "Number"},
        {Flag::Proto, "__proto__"},
        {Flag::Unknown, "Unknown"},
    }};
}

enum class Debt : int64_t {
    First = 0,
    Number = -1099511627776,
    Proto = 5,
    Unknown = 6,
};

constexpr std::array<wk::Variant<Debt>, 4> wk_variants(Debt) {
    return {{
        {Debt::First, "First"},
        {Debt::Number, "Number"},
        {Debt::Proto, "__proto__"},
        {Debt::Unknown, "Unknown"},
    }};
}

struct Mode {
    struct Variant1v1 {
        static constexpr const char *wk_name = "1v1";
        template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &, wk_Visit &) {}
    };
    struct Variant1v1Variant {
        static constexpr const char *wk_name = "_1v1";
        template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &, wk_Visit &) {}
    };
    struct Self {
        float x;
        float y;

        static constexpr const char *wk_name = "self";
        template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
            wk_visit("x", wk_self.x);
            wk_visit("y", wk_self.y);
        }
    };
    struct Unknown {
        static constexpr const char *wk_name = "Unknown";
        template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &, wk_Visit &) {}
    };

    using wk_union = std::variant<Variant1v1, Variant1v1Variant, Self, Unknown>;
    wk_union value;
};

struct To {
    float x;
    float y;

    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("x", wk_self.x);
        wk_visit("y", wk_self.y);
    }
};

struct Loot {
    std::uint32_t item0;
    wk::Bytes item1 = wk::detail::from_encoding<wk::Bytes>({0});

    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("0", wk_self.item0);
        wk_visit("1", wk_self.item1);
    }
};

struct Only {
    std::uint8_t item0;

    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("0", wk_self.item0);
    }
};

enum class Codecs : int32_t {
    Value = 0,
    ValueVariant = 1,
    ToString = 2,
    Variant = 3,
    Variant0 = 4,
    Item0 = 5,
    Class = 6,
    System = 7,
    Tables = 8,
    All = 9,
    Calls = 10,
    Game = 11,
    Sdk = 12,
    ValueVariant2 = 13,
    Unknown = 14,
};

constexpr std::array<wk::Variant<Codecs>, 15> wk_variants(Codecs) {
    return {{
        {Codecs::Value, "value"},
        {Codecs::ValueVariant, "Value"},
        {Codecs::ToString, "to_string"},
        {Codecs::Variant, "_"},
        {Codecs::Variant0, "0"},
        {Codecs::Item0, "item0"},
        {Codecs::Class, "class"},
        {Codecs::System, "system"},
        {Codecs::Tables, "tables"},
        {Codecs::All, "all"},
        {Codecs::Calls, "calls"},
        {Codecs::Game, "game"},
        {Codecs::Sdk, "sdk"},
        {Codecs::ValueVariant2, "value__"},
        {Codecs::Unknown, "Unknown"},
    }};
}

struct ValueData {
    struct Value {
        std::uint8_t value;

        static constexpr const char *wk_name = "value";
        template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
            wk_visit(nullptr, wk_self.value);
        }
    };
    struct ValueVariant {
        std::uint8_t value;

        static constexpr const char *wk_name = "Value";
        template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
            wk_visit(nullptr, wk_self.value);
        }
    };
    struct ToString {
        std::uint8_t value;

        static constexpr const char *wk_name = "to_string";
        template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
            wk_visit(nullptr, wk_self.value);
        }
    };
    struct Variant {
        std::uint8_t value;

        static constexpr const char *wk_name = "_";
        template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
            wk_visit(nullptr, wk_self.value);
        }
    };
    struct Variant0 {
        std::uint8_t value;

        static constexpr const char *wk_name = "0";
        template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
            wk_visit(nullptr, wk_self.value);
        }
    };
    struct Item0 {
        std::uint8_t value;

        static constexpr const char *wk_name = "item0";
        template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
            wk_visit(nullptr, wk_self.value);
        }
    };
    struct Class {
        std::uint8_t value;

        static constexpr const char *wk_name = "class";
        template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
            wk_visit(nullptr, wk_self.value);
        }
    };
    struct System {
        std::uint8_t value;

        static constexpr const char *wk_name = "system";
        template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
            wk_visit(nullptr, wk_self.value);
        }
    };
    struct Tables {
        std::uint8_t value;

        static constexpr const char *wk_name = "tables";
        template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
            wk_visit(nullptr, wk_self.value);
        }
    };
    struct All {
        std::uint8_t value;

        static constexpr const char *wk_name = "all";
        template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
            wk_visit(nullptr, wk_self.value);
        }
    };
    struct Calls {
        std::uint8_t value;

        static constexpr const char *wk_name = "calls";
        template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
            wk_visit(nullptr, wk_self.value);
        }
    };
    struct Game {
        std::uint8_t value;

        static constexpr const char *wk_name = "game";
        template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
            wk_visit(nullptr, wk_self.value);
        }
    };
    struct Sdk {
        std::uint8_t value;

        static constexpr const char *wk_name = "sdk";
        template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
            wk_visit(nullptr, wk_self.value);
        }
    };
    struct ValueVariant2 {
        std::uint8_t value;

        static constexpr const char *wk_name = "value__";
        template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
            wk_visit(nullptr, wk_self.value);
        }
    };
    struct Inline {
        game::Codecs value;
        game::Codecs Value;
        game::Codecs to_string;
        game::Codecs item_;
        game::Codecs item0;
        game::Codecs item0_;
        game::Codecs class_;
        game::Codecs system;
        game::Codecs tables;
        game::Codecs all;
        game::Codecs calls;
        game::Codecs game;
        game::Codecs sdk;
        game::Codecs value__;

        static constexpr const char *wk_name = "Inline";
        template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
            wk_visit("value", wk_self.value);
            wk_visit("Value", wk_self.Value);
            wk_visit("to_string", wk_self.to_string);
            wk_visit("_", wk_self.item_);
            wk_visit("0", wk_self.item0);
            wk_visit("item0", wk_self.item0_);
            wk_visit("class", wk_self.class_);
            wk_visit("system", wk_self.system);
            wk_visit("tables", wk_self.tables);
            wk_visit("all", wk_self.all);
            wk_visit("calls", wk_self.calls);
            wk_visit("game", wk_self.game);
            wk_visit("sdk", wk_self.sdk);
            wk_visit("value__", wk_self.value__);
        }
    };
    struct Unknown {
        static constexpr const char *wk_name = "Unknown";
        template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &, wk_Visit &) {}
    };

    using wk_union = std::variant<Value, ValueVariant, ToString, Variant, Variant0, Item0, Class, System, Tables, All, Calls, Game, Sdk, ValueVariant2, Inline, Unknown>;
    wk_union value;
};

enum class Bindings : int32_t {
    Unknown = 0,
};

constexpr std::array<wk::Variant<Bindings>, 1> wk_variants(Bindings) {
    return {{
        {Bindings::Unknown, "Unknown"},
    }};
}

struct Trade {
    game::Point at;
    std::uint64_t match;
    game::Shape shape;

    static constexpr const char *wk_row_type = "trade";
    using wk_key = std::tuple<game::Point, std::uint64_t>;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("at", wk_self.at);
        wk_visit("match", wk_self.match);
        wk_visit("shape", wk_self.shape);
    }
};

struct OptionRow {
    wk::Bytes id;
    std::optional<std::optional<std::uint8_t>> maybe;
    std::vector<std::vector<std::optional<std::int64_t>>> grid;
    game::Nine nine;
    game::Loose loose;
    game::VecData marker;
    wk::Duration item__proto__;
    game::Mood mood;
    game::Deed deed;
    game::Flag flag;
    game::Debt debt;

    static constexpr const char *wk_row_type = "option";
    using wk_key = wk::Bytes;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("id", wk_self.id);
        wk_visit("maybe", wk_self.maybe);
        wk_visit("grid", wk_self.grid);
        wk_visit("nine", wk_self.nine);
        wk_visit("loose", wk_self.loose);
        wk_visit("marker", wk_self.marker);
        wk_visit("__proto__", wk_self.item__proto__);
        wk_visit("mood", wk_self.mood);
        wk_visit("deed", wk_self.deed);
        wk_visit("flag", wk_self.flag);
        wk_visit("debt", wk_self.debt);
    }
};

struct Row3dPing {
    wk::Identity who;

    static constexpr const char *wk_row_type = "3d_ping";
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("who", wk_self.who);
    }
};

struct Constructor {
    std::uint32_t constructor;

    static constexpr const char *wk_row_type = "constructor";
    using wk_key = std::uint32_t;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("constructor", wk_self.constructor);
    }
};

struct Lobby {
    std::uint32_t self;
    game::Mode mode;
    game::To to;
    game::Loot loot;
    game::Only only;

    static constexpr const char *wk_row_type = "lobby";
    using wk_key = std::uint32_t;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("self", wk_self.self);
        wk_visit("mode", wk_self.mode);
        wk_visit("to", wk_self.to);
        wk_visit("loot", wk_self.loot);
        wk_visit("only", wk_self.only);
    }
};

struct Worldkeep {
    std::uint32_t value;
    std::uint32_t Value;
    std::uint32_t to_string;
    std::uint32_t item_;
    std::uint32_t item0;
    std::uint32_t item0_;
    std::uint32_t class_;
    std::uint32_t system;
    std::uint32_t tables;
    std::uint32_t all;
    std::uint32_t calls;
    std::uint32_t game;
    std::uint32_t sdk;
    std::uint32_t value__;
    game::ValueData union_;
    game::Bindings never;

    static constexpr const char *wk_row_type = "worldkeep";
    using wk_key = std::tuple<std::uint32_t, std::uint32_t, std::uint32_t, std::uint32_t, std::uint32_t, std::uint32_t, std::uint32_t, std::uint32_t, std::uint32_t, std::uint32_t, std::uint32_t, std::uint32_t, std::uint32_t, std::uint32_t>;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("value", wk_self.value);
        wk_visit("Value", wk_self.Value);
        wk_visit("to_string", wk_self.to_string);
        wk_visit("_", wk_self.item_);
        wk_visit("0", wk_self.item0);
        wk_visit("item0", wk_self.item0_);
        wk_visit("class", wk_self.class_);
        wk_visit("system", wk_self.system);
        wk_visit("tables", wk_self.tables);
        wk_visit("all", wk_self.all);
        wk_visit("calls", wk_self.calls);
        wk_visit("game", wk_self.game);
        wk_visit("sdk", wk_self.sdk);
        wk_visit("value__", wk_self.value__);
        wk_visit("union", wk_self.union_);
        wk_visit("never", wk_self.never);
    }
};

struct Value {
    bool value;

    static constexpr const char *wk_row_type = "value";
    using wk_key = bool;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("value", wk_self.value);
    }
};

struct ValueRow {
    bool Value;

    static constexpr const char *wk_row_type = "Value";
    using wk_key = bool;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("Value", wk_self.Value);
    }
};

struct ToString {
    bool to_string;

    static constexpr const char *wk_row_type = "to_string";
    using wk_key = bool;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("to_string", wk_self.to_string);
    }
};

struct Row {
    bool item_;

    static constexpr const char *wk_row_type = "_";
    using wk_key = bool;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("_", wk_self.item_);
    }
};

struct Row0 {
    bool item0;

    static constexpr const char *wk_row_type = "0";
    using wk_key = bool;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("0", wk_self.item0);
    }
};

struct Item0 {
    bool item0;

    static constexpr const char *wk_row_type = "item0";
    using wk_key = bool;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("item0", wk_self.item0);
    }
};

struct Class {
    bool class_;

    static constexpr const char *wk_row_type = "class";
    using wk_key = bool;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("class", wk_self.class_);
    }
};

struct System {
    bool system;

    static constexpr const char *wk_row_type = "system";
    using wk_key = bool;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("system", wk_self.system);
    }
};

struct Tables {
    bool tables;

    static constexpr const char *wk_row_type = "tables";
    using wk_key = bool;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("tables", wk_self.tables);
    }
};

struct All {
    bool all;

    static constexpr const char *wk_row_type = "all";
    using wk_key = bool;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("all", wk_self.all);
    }
};

struct Calls {
    bool calls;

    static constexpr const char *wk_row_type = "calls";
    using wk_key = bool;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("calls", wk_self.calls);
    }
};

struct Game {
    bool game;

    static constexpr const char *wk_row_type = "game";
    using wk_key = bool;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("game", wk_self.game);
    }
};

struct Sdk {
    bool sdk;

    static constexpr const char *wk_row_type = "sdk";
    using wk_key = bool;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("sdk", wk_self.sdk);
    }
};

struct ValueRow2 {
    bool value__;

    static constexpr const char *wk_row_type = "value__";
    using wk_key = bool;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("value__", wk_self.value__);
    }
};

struct TradeCall {
    std::int8_t in;

    static constexpr const char *wk_name = "trade";
    using wk_value = game::Trade;
    using wk_error = std::string;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("in", wk_self.in);
    }
};

struct Reset {
    static constexpr const char *wk_name = "reset";
    using wk_value = std::tuple<>;
    using wk_error = std::string;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &, wk_Visit &) {}
};

struct Order {
    std::uint32_t count = wk::detail::from_encoding<std::uint32_t>({1});
    std::optional<std::uint32_t> guild = wk::detail::from_encoding<std::optional<std::uint32_t>>({1,7});
    std::vector<std::uint16_t> bags = wk::detail::from_encoding<std::vector<std::uint16_t>>({1,4});
    std::string note = wk::detail::from_encoding<std::string>({0});
    std::uint32_t tip = wk::detail::from_encoding<std::uint32_t>({0});
    game::Deed deed;

    static constexpr const char *wk_name = "order";
    using wk_value = std::tuple<>;
    using wk_error = std::string;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("count", wk_self.count);
        wk_visit("guild", wk_self.guild);
        wk_visit("bags", wk_self.bags);
        wk_visit("note", wk_self.note);
        wk_visit("tip", wk_self.tip);
        wk_visit("deed", wk_self.deed);
    }
};

struct ValueCall {
    bool value;

    static constexpr const char *wk_name = "value";
    using wk_value = std::uint8_t;
    using wk_error = std::string;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("value", wk_self.value);
    }
};

struct ValueCall2 {
    bool Value;

    static constexpr const char *wk_name = "Value";
    using wk_value = std::uint8_t;
    using wk_error = std::string;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("Value", wk_self.Value);
    }
};

struct ToStringCall {
    bool to_string;

    static constexpr const char *wk_name = "to_string";
    using wk_value = std::uint8_t;
    using wk_error = std::string;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("to_string", wk_self.to_string);
    }
};

struct Call {
    bool item_;

    static constexpr const char *wk_name = "_";
    using wk_value = std::uint8_t;
    using wk_error = std::string;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("_", wk_self.item_);
    }
};

struct Call0 {
    bool item0;

    static constexpr const char *wk_name = "0";
    using wk_value = std::uint8_t;
    using wk_error = std::string;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("0", wk_self.item0);
    }
};

struct Item0Call {
    bool item0;

    static constexpr const char *wk_name = "item0";
    using wk_value = std::uint8_t;
    using wk_error = std::string;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("item0", wk_self.item0);
    }
};

struct ClassCall {
    bool class_;

    static constexpr const char *wk_name = "class";
    using wk_value = std::uint8_t;
    using wk_error = std::string;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("class", wk_self.class_);
    }
};

struct SystemCall {
    bool system;

    static constexpr const char *wk_name = "system";
    using wk_value = std::uint8_t;
    using wk_error = std::string;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("system", wk_self.system);
    }
};

struct TablesCall {
    bool tables;

    static constexpr const char *wk_name = "tables";
    using wk_value = std::uint8_t;
    using wk_error = std::string;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("tables", wk_self.tables);
    }
};

struct AllCall {
    bool all;

    static constexpr const char *wk_name = "all";
    using wk_value = std::uint8_t;
    using wk_error = std::string;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("all", wk_self.all);
    }
};

struct CallsCall {
    bool calls;

    static constexpr const char *wk_name = "calls";
    using wk_value = std::uint8_t;
    using wk_error = std::string;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("calls", wk_self.calls);
    }
};

struct GameCall {
    bool game;

    static constexpr const char *wk_name = "game";
    using wk_value = std::uint8_t;
    using wk_error = std::string;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("game", wk_self.game);
    }
};

struct SdkCall {
    bool sdk;

    static constexpr const char *wk_name = "sdk";
    using wk_value = std::uint8_t;
    using wk_error = std::string;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("sdk", wk_self.sdk);
    }
};

struct ValueCall3 {
    bool value__;

    static constexpr const char *wk_name = "value__";
    using wk_value = std::uint8_t;
    using wk_error = std::string;
    template <class wk_Self, class wk_Visit> static void wk_fields(wk_Self &wk_self, wk_Visit &wk_visit) {
        wk_visit("value__", wk_self.value__);
    }
};

} // namespace game
#endif
