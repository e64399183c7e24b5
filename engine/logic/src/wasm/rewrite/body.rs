//! Rewrites one function. Most stores go to the function's own frame on the stack, which no later
//! entry reads, and those are left as they are.

use super::{I32, Survey, load_mark, set_mark};
use wasm_encoder::{BlockType, Function, InstructionSink, ValType};
use wasmparser::{FuncValidator, FunctionBody, MemArg, Operator, ValidatorResources};
use wasmtime::{Result, bail};
use worldkeep_module::lines::Stretch;

/// The locals that each function gains: an address, a length, and a value of each type.
const ADDED: [ValType; 7] = [
    I32,
    I32,
    I32,
    ValType::I64,
    ValType::F32,
    ValType::F64,
    ValType::V128,
];

pub(super) fn rewrite(
    module: &[u8],
    body: &FunctionBody<'_>,
    validator: &mut FuncValidator<ValidatorResources>,
    survey: &Survey,
    stretches: &mut [Stretch],
) -> Result<Function> {
    validator.read_locals(&mut body.get_binary_reader())?;
    let mut locals = Vec::new();
    for group in body.get_locals_reader()? {
        let (count, ty) = group?;
        locals.push((count, local_type(ty)?));
    }
    let mut function = Function::new([&locals[..], &ADDED.map(|ty| (1, ty))].concat());
    let added = Added(validator.len_locals());
    let frame = frame_local(body)?.filter(|_| survey.stack_top.is_some());
    // The places on the operand stack that hold the frame's address.
    let mut frame_places = Vec::new();
    let mut operators = body.get_operators_reader()?;
    let mut stretches = stretches.iter_mut().filter(|it| it.start > 0).peekable();
    while !operators.eof() {
        let (operator, start) = operators.read_with_offset()?;
        if let Some(stretch) =
            stretches.next_if(|it| body.range().start + it.start as usize <= start)
        {
            stretch.start = function.byte_len() as u32;
        }
        let height = validator.operand_stack_height();
        let taken = (operator.operator_arity(validator)).map_or(height, |(taken, _)| taken);
        let first_taken = height.saturating_sub(taken);
        validator.op(start, &operator)?;
        let writes_to_frame = frame_places.contains(&first_taken);
        let untouched = first_taken.min(validator.operand_stack_height());
        frame_places.retain(|&place| place < untouched);

        let code = &mut function.instructions();
        match operator {
            Operator::LocalGet { local_index } if Some(local_index) == frame => {
                frame_places.push(height);
            }
            Operator::MemorySize { .. } => {
                code.i32_const(0).call(survey.grow_function());
                continue;
            }
            Operator::MemoryGrow { .. } => {
                code.call(survey.grow_function());
                continue;
            }
            _ if writes_to_frame => {}
            Operator::MemoryCopy { .. }
            | Operator::MemoryFill { .. }
            | Operator::MemoryInit { .. } => added.save_range(code, survey),
            _ => {
                if let Some((target, ty)) = store_of(&operator) {
                    added.save_card(code, target.offset as i32, ty, survey);
                }
            }
        }
        function.raw(module[start..operators.original_position()].iter().copied());
    }
    operators.finish()?;
    Ok(function)
}

/// The number of the first of the [`ADDED`] locals.
#[derive(Clone, Copy)]
struct Added(u32);

impl Added {
    fn value(self, ty: ValType) -> u32 {
        let position = ADDED.iter().rposition(|&each| each == ty);
        self.0 + position.expect("a type that can be stored") as u32
    }

    /// The stack holds an address and a value, before and after.
    fn save_card(self, code: &mut InstructionSink<'_>, offset: i32, ty: ValType, survey: &Survey) {
        let (address, value) = (self.0, self.value(ty));
        code.local_set(value).local_tee(address);
        code.i32_const(offset).i32_add();
        if survey.has_image {
            set_mark(code);
        } else {
            load_mark(code);
            code.i32_eqz().if_(BlockType::Empty);
            code.local_get(address).i32_const(offset).i32_add();
            code.i32_const(1).call(survey.save_function()).end();
        }
        code.local_get(address).local_get(value);
    }

    /// The stack holds an address, a source and a length, before and after.
    fn save_range(self, code: &mut InstructionSink<'_>, survey: &Survey) {
        let (address, length, source) = (self.0, self.0 + 1, self.value(I32));
        code.local_set(length).local_set(source).local_tee(address);
        code.local_get(length).call(survey.save_function());
        code.local_get(address).local_get(source).local_get(length);
    }
}

/// The local that the function's first instructions give the address of its frame, and no other sets.
fn frame_local(body: &FunctionBody<'_>) -> Result<Option<u32>> {
    use Operator::{GlobalGet, I32Const, I32Sub, LocalSet, LocalTee};
    let mut operators = body.get_operators_reader()?.into_iter();
    let prologue = (operators.by_ref().take(4)).collect::<Result<Vec<_>, _>>()?;
    let [
        GlobalGet { global_index: 0 },
        I32Const { .. },
        I32Sub,
        LocalSet { local_index: frame } | LocalTee { local_index: frame },
    ] = prologue[..]
    else {
        return Ok(None);
    };
    for operator in operators {
        if let LocalSet { local_index } | LocalTee { local_index } = operator?
            && local_index == frame
        {
            return Ok(None);
        }
    }
    Ok(Some(frame))
}

/// Atomic stores are not among these, since no module with one compiles.
fn store_of(operator: &Operator<'_>) -> Option<(MemArg, ValType)> {
    use Operator::*;
    Some(match *operator {
        I32Store { memarg } | I32Store8 { memarg } | I32Store16 { memarg } => (memarg, I32),
        I64Store { memarg }
        | I64Store8 { memarg }
        | I64Store16 { memarg }
        | I64Store32 { memarg } => (memarg, ValType::I64),
        F32Store { memarg } => (memarg, ValType::F32),
        F64Store { memarg } => (memarg, ValType::F64),
        V128Store { memarg }
        | V128Store8Lane { memarg, .. }
        | V128Store16Lane { memarg, .. }
        | V128Store32Lane { memarg, .. }
        | V128Store64Lane { memarg, .. } => (memarg, ValType::V128),
        _ => return None,
    })
}

fn local_type(ty: wasmparser::ValType) -> Result<ValType> {
    Ok(match ty {
        wasmparser::ValType::I32 => I32,
        wasmparser::ValType::I64 => ValType::I64,
        wasmparser::ValType::F32 => ValType::F32,
        wasmparser::ValType::F64 => ValType::F64,
        wasmparser::ValType::V128 => ValType::V128,
        wasmparser::ValType::FUNCREF => ValType::FUNCREF,
        other => bail!("a local has the type {other}"),
    })
}
